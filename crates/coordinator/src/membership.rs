//! Operators' commands: creating a cluster, and changing who its coordinators are.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    sync::Arc,
    time::Duration,
};

use futures::future::try_join_all;
use openraft::ChangeMembers;
use regrow_core::{ClusterId, Error, ErrorKind, Result, Settings};
use regrow_proto::{
    admin::{AdminAnswer, AdminRequest, CoordinatorStatus},
    control,
};

use crate::{
    admission,
    node::Node,
    peer::{self, Standing},
    types::{Charter, Raft, node_id},
};

/// A command that is not done by then is answered with a retryable error. A new coordinator goes
/// on catching up meanwhile.
const COMMAND_DEADLINE: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const COORDINATORS_MAX: usize = 9;

pub(crate) async fn carry_out(node: Arc<Node>, request: AdminRequest) -> AdminAnswer {
    let change = async |old, new| change(&node, &request, old, new).await.map(Some);
    let command = async {
        match &request {
            AdminRequest::Describe => Ok(None),
            AdminRequest::Create { coordinators, settings } => {
                let addresses = coordinators.iter().cloned().collect();
                create(&node, &request, addresses, settings).await.map(|()| None)
            }
            AdminRequest::Add { address } => change(None, Some(address)).await,
            AdminRequest::Remove { address } => change(Some(address), None).await,
            AdminRequest::Replace { old, new } => change(Some(old), Some(new)).await,
            AdminRequest::ForceStart => {
                let forced = admission::force_start(&node).await;
                forced.map(|()| None).map_err(|why| ErrorKind::Failed.because(why))
            }
        }
    };
    let late = |_| match node.admission.waiting_for() {
        Some(what) => try_again(format!("{} is waiting for {what}", node.address)),
        None => try_again("the coordinators are not done yet"),
    };
    let changed_to = tokio::time::timeout(COMMAND_DEADLINE, command).await.map_err(late)??;
    // This coordinator may not have heard of the change yet, and the caller acts on the answer.
    let status = node.status();
    Ok(CoordinatorStatus { members: changed_to.unwrap_or(status.members), ..status })
}

/// Returns once the cluster has a leader that answers.
async fn create(
    node: &Node,
    request: &AdminRequest,
    addresses: BTreeSet<String>,
    settings: &Settings,
) -> Result<()> {
    if !addresses.contains(&node.address) || addresses.len() > COORDINATORS_MAX {
        return Err(ErrorKind::Invalid.because(format!(
            "name at most {COORDINATORS_MAX} coordinators, and this one as {}",
            node.address
        )));
    }
    if settings.budget_slots == 0
        || settings.durable_rate.0 == 0
        || settings.worker_timeout.is_zero()
    {
        let why = "budget_slots, durable_rate and worker_timeout must all be more than zero";
        return Err(ErrorKind::Invalid.because(why));
    }
    match addresses.first().filter(|first| **first != node.address) {
        _ if node.last_entry().is_some() => check_same_members(&node.standing(), &addresses)?,
        // One of them does it, so that two requests at once cannot make two clusters.
        Some(first) => pass_on(node, first, request).await.map(drop)?,
        None => found(node, &addresses, settings).await?,
    }
    // Asked one by one and each for ever, so that a dead one does not slow the rest.
    let polls = addresses.iter().map(|address| {
        Box::pin(async {
            while !peer::survey(node, address).await.is_ok_and(|its| its.is_serving) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        })
    });
    futures::future::select_all(polls).await;
    Ok(())
}

async fn found(node: &Node, addresses: &BTreeSet<String>, settings: &Settings) -> Result<()> {
    let _changing = node.changing.lock().await;
    let mut members = BTreeMap::new();
    for (address, answer) in peer::survey_all(node, addresses).await {
        let standing = answer.map_err(|status| unreachable(address, &status))?;
        if standing.last_entry.is_some() {
            return check_same_members(&standing, addresses);
        }
        members.insert(node_id(address), standing.member);
    }
    let charter = Charter { cluster: ClusterId(rand::random()), settings: settings.clone() };
    let enlisted = addresses.iter().map(|address| async {
        let enlisted = peer::enlist(node, address, charter.clone()).await;
        enlisted.map_err(|status| unreachable(address, &status))
    });
    try_join_all(enlisted).await?;
    tracing::info!(cluster = %charter.cluster, "creating a cluster");
    node.raft.wait().await.initialize(members).await.map_err(try_again)
}

/// Tells a retry from a request for a second cluster.
fn check_same_members(standing: &Standing, addresses: &BTreeSet<String>) -> Result<()> {
    let members = standing.membership.nodes().map(|(_, member)| member.address.clone());
    let members: BTreeSet<String> = members.collect();
    if members == *addresses || members.is_empty() {
        return Ok(());
    }
    Err(ErrorKind::Exists.because(format!(
        "{} is already part of a cluster, of {}; empty its folder to use it for a new one",
        standing.member.address,
        Vec::from_iter(members).join(", ")
    )))
}

/// Brings `new` up to date as a learner, then swaps it for `old` among the voters, which it gives.
async fn change(
    node: &Node,
    request: &AdminRequest,
    old: Option<&String>,
    new: Option<&String>,
) -> Result<Vec<String>> {
    if old == new {
        return Err(ErrorKind::Invalid.because(
            "a coordinator at the same address needs no replacing: start it, and it catches up",
        ));
    }
    let Some(raft) = node.raft.get().filter(|_| node.is_serving()) else {
        let leader = node.other_leader().ok_or_else(|| try_again(node.not_leader().message()))?;
        return pass_on(node, &leader, request).await;
    };
    let _changing = node.changing.lock().await;
    let mut voters: BTreeSet<String> = node.voters().into_iter().map(|its| its.address).collect();
    voters.retain(|voter| Some(voter) != old);
    voters.extend(new.cloned());
    if !(1..=COORDINATORS_MAX).contains(&voters.len()) {
        let why = format!("a cluster has from 1 to {COORDINATORS_MAX} coordinators");
        return Err(ErrorKind::Invalid.because(why));
    }
    if let Some(address) = new {
        teach(node, raft, address).await?;
    }
    check_majority(node, &voters).await?;
    let ids = voters.iter().map(|address| node_id(address)).collect();
    raft.change_membership(ChangeMembers::ReplaceAllVoters(ids), false).await.map_err(try_again)?;
    // One whose adding was never finished is a learner, and stays through a change of voters.
    if let Some(id) = old.map(|old| node_id(old))
        && node.membership().membership().non_write_voter_ids().any(|learner| learner == id)
    {
        let removal = ChangeMembers::RemoveNodes([id].into());
        raft.change_membership(removal, false).await.map_err(try_again)?;
    }
    tracing::info!(?voters, "the coordinators have changed");
    Ok(voters.into_iter().collect())
}

async fn teach(node: &Node, raft: &Raft, address: &str) -> Result<()> {
    let survey =
        async || peer::survey(node, address).await.map_err(|status| unreachable(address, &status));
    let standing = survey().await?;
    if standing.charter.is_some_and(|its| Some(its.cluster) != node.cluster()) {
        let why = format!("{address} is part of another cluster; empty its folder first");
        return Err(ErrorKind::Exists.because(why));
    }
    let added =
        raft.add_learner(node_id(address), standing.member, false).await.map_err(try_again)?;
    let has_learnt = |its: Standing| its.is_caught_up && its.last_entry >= Some(added.log_id);
    while !has_learnt(survey().await?) {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// A membership takes effect as soon as it is logged, so one without a working majority would stop
/// the cluster and could not be undone.
async fn check_majority(node: &Node, voters: &BTreeSet<String>) -> Result<()> {
    let answers = peer::survey_all(node, voters).await;
    let is_ready = |answer: &Result<Standing, _>| answer.as_ref().is_ok_and(|its| its.is_caught_up);
    let absent = answers.iter().filter(|(_, answer)| !is_ready(answer));
    let absent: Vec<&str> = absent.map(|(address, _)| address.as_str()).collect();
    if 2 * absent.len() < voters.len() {
        return Ok(());
    }
    Err(ErrorKind::Failed.because(format!(
        "that would leave no working majority; first bring back or remove {}",
        absent.join(" and ")
    )))
}

/// Gives the voters, as the coordinator at `address` then knows them.
async fn pass_on(node: &Node, address: &str, request: &AdminRequest) -> Result<Vec<String>> {
    let mut client = control::connect(address, &node.token, node.tls.as_ref())
        .map_err(|_| ErrorKind::Invalid.because(format!("{address:?} is not a host:port")))?;
    let answer = client.admin(request.clone()).await;
    answer
        .map_err(|status| unreachable(address, &status))?
        .into_inner()
        .map(|status| status.members)
}

fn unreachable(address: &str, status: &tonic::Status) -> Error {
    let kind = match status.code() {
        tonic::Code::InvalidArgument => ErrorKind::Invalid,
        tonic::Code::Unauthenticated => ErrorKind::Unauthorized,
        _ => ErrorKind::TryAgain,
    };
    kind.because(format!("cannot use the coordinator at {address}: {}", status.message()))
}

fn try_again(why: impl Display) -> Error {
    ErrorKind::TryAgain.because(format!("{why}; try again"))
}

//! What all the coordinators that answer say of themselves, and what follows from it.

use std::collections::BTreeSet;

use super::Floor;
use crate::{
    node::Node,
    peer::{self, Standing},
    types::{Charter, Membership},
};

/// An old disk names old members, who name newer ones. This many steps are followed.
const STEPS_MAX: usize = 8;

/// Standings, all given since this coordinator started.
pub(super) struct Census {
    own: Standing,
    others: Vec<Standing>,
}

impl Census {
    /// Asks `callers`, the configured peers, and every member that anyone knows of.
    pub(super) async fn take(node: &Node, callers: BTreeSet<String>) -> Self {
        let mut census = Self { own: node.standing(), others: Vec::new() };
        let mut known = callers;
        known.extend(node.config.peers.iter().cloned());
        let mut asked = BTreeSet::from([node.address.clone()]);
        for _ in 0..STEPS_MAX {
            let members = census.all().flat_map(|standing| standing.membership.nodes());
            known.extend(members.map(|(_, member)| member.address.clone()));
            let new = &known - &asked;
            if new.is_empty() {
                break;
            }
            let answers = peer::survey_all(node, &new).await;
            census.others.extend(answers.into_iter().filter_map(|(_, answer)| answer.ok()));
            asked.extend(new);
        }
        census
    }

    fn all(&self) -> impl Iterator<Item = &Standing> {
        self.others.iter().chain([&self.own])
    }

    /// The address and charter of a leader that counts this coordinator among its members.
    pub(super) fn leader(&self) -> Option<(&str, &Charter)> {
        let leaders = self.others.iter().filter(|standing| standing.is_serving);
        let leader = leaders.max_by_key(|standing| standing.term)?;
        let charter = leader.charter.as_ref()?;
        let is_ours = self.own.charter.as_ref().is_none_or(|own| own.cluster == charter.cluster);
        (is_ours && self.is_member_of(&leader.membership))
            .then_some((leader.member.address.as_str(), charter))
    }

    fn is_member_of(&self, membership: &Membership) -> bool {
        membership.nodes().any(|(_, member)| member.address == self.own.member.address)
    }

    /// The floor that follows from hearing every other voter, or else what to wait for.
    ///
    /// A committed entry is on a majority of the voters' disks and only a minority of those are
    /// bad, so the newest log among them all has every one.
    pub(super) fn floor(&self, is_forced: bool) -> Result<Floor, String> {
        let newest = self.all().max_by_key(|standing| standing.last_entry).unwrap_or(&self.own);
        let (Some(charter), Some(entry)) = (&newest.charter, newest.last_entry) else {
            return Err("a cluster: its folder is empty, and it has found no coordinator of one. \
                        Start the others, or create one with `regrow coordinators create`"
                .to_owned());
        };
        let is_stranger = |standing: &&Standing| {
            standing.charter.as_ref().is_some_and(|its| its.cluster != charter.cluster)
        };
        if let Some(stranger) = self.all().find(is_stranger) {
            let (one, other) = (&stranger.member.address, &newest.member.address);
            return Err(format!(
                "an operator: the folders of {one} and {other} are from different clusters. \
                 Empty the wrong one"
            ));
        }
        if !self.is_member_of(&newest.membership) {
            let address = &self.own.member.address;
            return Err(format!(
                "an operator: it is not a member. Add it with `regrow coordinators add {address}`"
            ));
        }
        if !is_forced {
            self.check_voters(&newest.membership)?;
        }
        let term = self.all().map(|standing| standing.term).max().unwrap_or_default();
        Ok(Floor { charter: charter.clone(), term, entry: Some(entry), votes_early: true })
    }

    fn check_voters(&self, membership: &Membership) -> Result<(), String> {
        const OVERRIDE: &str = "`regrow coordinators force-start` goes ahead regardless, and may \
                                forget saved files";
        let voters = membership.voter_ids().filter_map(|id| membership.get_node(&id));
        let (mut silent, mut empty) = (Vec::new(), Vec::new());
        for voter in voters {
            match self.all().find(|standing| standing.member.address == voter.address) {
                None => silent.push(voter.address.as_str()),
                Some(Standing { charter: None, .. }) => empty.push(voter.address.as_str()),
                Some(_) => {}
            }
        }
        if !silent.is_empty() {
            let silent = silent.join(" and ");
            return Err(format!(
                "{silent} to answer, or a leader that does not need it: its own disk could be old, \
                 and it cannot tell. {OVERRIDE}"
            ));
        }
        if 2 * empty.len() > membership.voter_ids().count() {
            let empty = empty.join(" and ");
            return Err(format!(
                "an operator: {empty} are a majority and have empty folders. {OVERRIDE}"
            ));
        }
        Ok(())
    }
}

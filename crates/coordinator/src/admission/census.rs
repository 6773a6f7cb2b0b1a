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
    /// Asks those who have called, the configured peers, and every member that anyone knows of.
    pub(super) async fn take(node: &Node) -> Self {
        let mut census = Self { own: node.standing(), others: Vec::new() };
        let mut known = node.admission.callers();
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

    fn newest(&self) -> &Standing {
        self.all().max_by_key(|standing| standing.last_entry).unwrap_or(&self.own)
    }

    fn standing_of(&self, address: &str) -> Option<&Standing> {
        self.all().find(|standing| standing.member.address == address)
    }

    /// The addresses of the voters, as the newest log has them.
    fn voters(&self) -> impl Iterator<Item = &str> {
        let membership = &self.newest().membership;
        let voters = membership.voter_ids().filter_map(|id| membership.get_node(&id));
        voters.map(|voter| voter.address.as_str())
    }

    /// The voters that answered, if they are enough to elect a leader.
    pub(super) fn majority(&self) -> Result<Vec<&str>, String> {
        let (answered, silent): (Vec<_>, Vec<_>) =
            self.voters().partition(|voter| self.standing_of(voter).is_some());
        if answered.len() > silent.len() {
            Ok(answered)
        } else if silent.is_empty() {
            Err("no coordinator that answers has a log, so there is nothing to start".to_owned())
        } else {
            let silent = silent.join(" and ");
            Err(format!(
                "no majority answers. Start coordinators at {silent}, with empty folders if theirs \
                 are lost, and force the start again"
            ))
        }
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
        let newest = self.newest();
        let (Some(charter), Some(entry)) = (&newest.charter, newest.last_entry) else {
            return Err("a cluster: its folder is empty, and it has found no coordinator of one. \
                        Start the others, or create one with `regrow init`"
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
                "an operator: it is not a member. Add it with `regrow members add {address}`"
            ));
        }
        if !is_forced {
            self.check_voters()?;
        }
        let term = self.all().map(|standing| standing.term).max().unwrap_or_default();
        Ok(Floor { charter: charter.clone(), term, entry: Some(entry), votes_early: true })
    }

    fn check_voters(&self) -> Result<(), String> {
        const OVERRIDE: &str = "`regrow members force-start` goes ahead regardless, and may \
                                forget saved files";
        let (mut silent, mut empty) = (Vec::new(), Vec::new());
        for voter in self.voters() {
            match self.standing_of(voter) {
                None => silent.push(voter),
                Some(Standing { charter: None, .. }) => empty.push(voter),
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
        if 2 * empty.len() > self.voters().count() {
            let empty = empty.join(" and ");
            return Err(format!(
                "an operator: {empty} are a majority and have empty folders. {OVERRIDE}"
            ));
        }
        Ok(())
    }
}

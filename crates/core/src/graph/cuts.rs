//! Finds the cuts that could lower the exposure of one stage, and what each would cost and buy.

use std::time::Duration;

use super::Graph;
use crate::{ByteCount, FileId, StageId, policy::Cut};

/// Only cuts at this many of the newest stages are offered.
const LOOK_BACK_STAGES: usize = 64;

/// A stage and its exposed ancestors. Parents come before their children, so the stage is last.
pub(crate) struct Ancestry {
    nodes: Vec<Node>,
}

struct Node {
    id: StageId,
    /// Indexes into the ancestry.
    parents: Vec<usize>,
    charge: Duration,
    is_open: bool,
    /// What a checkpoint of the stage would upload, if one can be made now.
    bytes: Option<ByteCount>,
}

impl Ancestry {
    pub(crate) fn of(graph: &Graph, target: StageId) -> Self {
        let mut ids = graph.exposed_ancestors(target);
        ids.reverse();
        ids.push(target);
        let node = |&id: &StageId| {
            let stage = &graph[id];
            let parents = stage.exposed_parents.iter();
            Node {
                id,
                parents: parents.filter_map(|parent| ids.binary_search(parent).ok()).collect(),
                charge: graph.charge_bound(stage),
                is_open: stage.status.is_open,
                bytes: stage.can_be_cut().then(|| stage.tally.bytes_not_durable()),
            }
        };
        Self { nodes: ids.iter().map(node).collect() }
    }

    /// Offers cuts at finished stages that lack files too, if those are all on their way back.
    pub(crate) fn expect_files(&mut self, graph: &Graph, is_coming: impl Fn(FileId) -> bool) {
        for node in self.nodes.iter_mut().filter(|node| !node.is_open && node.bytes.is_none()) {
            let stage = &graph[node.id];
            let will_be_whole =
                stage.files().all(|(id, file)| file.is_available() || is_coming(id));
            node.bytes = will_be_whole.then(|| stage.tally.bytes_not_durable());
        }
    }

    /// The charges so far of the stage and its ancestors.
    pub(crate) fn exposure(&self) -> Duration {
        self.exposure_after(&[])
    }

    /// What the open stages will add to that, if each comes to `stage_charge` at least.
    pub(crate) fn remaining(&self, stage_charge: Duration) -> Duration {
        let open = self.nodes.iter().filter(|node| node.is_open);
        let still_to_come = open.map(|node| stage_charge.saturating_sub(node.charge));
        still_to_come.fold(Duration::ZERO, Duration::saturating_add)
    }

    /// The cuts that could be saved now, oldest first, each with its stages. There are up to two
    /// at each stage: the stage alone, and the stage with every file that bypasses it.
    pub(crate) fn cuts(&self) -> Vec<(Cut, Vec<StageId>)> {
        let exposure = self.exposure();
        let savable: Vec<_> =
            (0..self.nodes.len()).filter(|&index| self.nodes[index].bytes.is_some()).collect();
        let mut cuts = Vec::new();
        for &index in &savable[savable.len().saturating_sub(LOOK_BACK_STAGES)..] {
            let sealing = Some(self.sealing_cut(index)).filter(|members| members.len() > 1);
            for members in [Some(vec![index]), sealing].into_iter().flatten() {
                let bytes = members.iter().map(|&member| self.nodes[member].bytes).sum();
                let relief = exposure.saturating_sub(self.exposure_after(&members));
                if let Some(bytes) = bytes {
                    let stages = members.iter().map(|&member| self.nodes[member].id).collect();
                    cuts.push((Cut { bytes, relief }, stages));
                }
            }
        }
        cuts
    }

    /// The stages to save so that nothing needs `index` or any of its ancestors to run again.
    fn sealing_cut(&self, index: usize) -> Vec<usize> {
        let inside = self.reach(index, &[]);
        let outside = self.nodes.iter().zip(&inside).filter(|(_, is_inside)| !**is_inside);
        let read_outside = outside.flat_map(|(node, _)| &node.parents).copied();
        let mut members: Vec<_> = read_outside.filter(|&parent| inside[parent]).collect();
        members.sort_unstable();
        members.dedup();
        members
    }

    fn exposure_after(&self, cut: &[usize]) -> Duration {
        let reached = self.reach(self.nodes.len() - 1, cut);
        let charged = self.nodes.iter().zip(reached).filter(|(_, is_reached)| *is_reached);
        charged.map(|(node, _)| node.charge).fold(Duration::ZERO, Duration::saturating_add)
    }

    /// Which nodes a walk up from `start` meets, if it stops short of those in `cut`.
    fn reach(&self, start: usize, cut: &[usize]) -> Vec<bool> {
        let mut reached = vec![false; self.nodes.len()];
        reached[start] = true;
        for index in (0..=start).rev() {
            reached[index] &= !cut.contains(&index);
            if reached[index] {
                self.nodes[index].parents.iter().for_each(|&parent| reached[parent] = true);
            }
        }
        reached
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stages of one second and one byte each, the last of them open.
    fn ancestry(parents: &[&[usize]]) -> Ancestry {
        let node = |(index, own): (usize, &&[usize])| Node {
            id: StageId(index as u64),
            parents: own.to_vec(),
            charge: Duration::from_secs(1),
            is_open: index + 1 == parents.len(),
            bytes: (index + 1 < parents.len()).then_some(ByteCount(1)),
        };
        Ancestry { nodes: parents.iter().enumerate().map(node).collect() }
    }

    fn cuts(ancestry: &Ancestry) -> Vec<(Vec<u64>, u64)> {
        let plain = |(cut, stages): (Cut, Vec<StageId>)| {
            (stages.iter().map(|id| id.0).collect(), cut.relief.as_secs())
        };
        ancestry.cuts().into_iter().map(plain).collect()
    }

    #[test]
    fn a_cut_in_a_chain_relieves_all_that_is_before_it() {
        let chain = ancestry(&[&[], &[0], &[1], &[2]]);
        assert_eq!(cuts(&chain), [(vec![0], 1), (vec![1], 2), (vec![2], 3)]);
    }

    #[test]
    fn a_cut_that_a_side_input_bypasses_is_also_offered_with_that_input() {
        let bypassed = ancestry(&[&[], &[0], &[1], &[2], &[1, 3]]);
        assert!(cuts(&bypassed).contains(&(vec![3], 2)));
        assert!(cuts(&bypassed).contains(&(vec![1, 3], 4)));
    }
}

//! When a run's tasks would have started, given their times and another number of slots.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use super::{Graph, TaskRecord};

/// As in the real run, a free slot takes the oldest job's first task whose inputs exist.
pub(crate) fn replay(graph: &Graph, records: &mut [TaskRecord], slots: usize) {
    let mut inputs_missing: Vec<_> = graph.tasks.iter().map(|task| task.needs.len()).collect();
    let mut ready: BinaryHeap<_> =
        (0..records.len()).filter(|&task| inputs_missing[task] == 0).map(Reverse).collect();
    let (mut running, mut now) = (BinaryHeap::new(), Duration::ZERO);
    loop {
        while running.len() < slots
            && let Some(Reverse(task)) = ready.pop()
        {
            let record = &mut records[task];
            (record.start, record.end) = (now, now + record.time());
            running.push(Reverse((record.end, task)));
        }
        let Some(Reverse((end, task))) = running.pop() else { return };
        now = end;
        let outputs = graph.tasks[task].outputs.iter();
        for &reader in outputs.flat_map(|&file| &graph.files[file].readers) {
            inputs_missing[reader] -= 1;
            if inputs_missing[reader] == 0 {
                ready.push(Reverse(reader));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use regrow_core::ByteCount;

    use super::*;
    use crate::workload::Shape;

    #[test]
    fn a_replay_takes_the_sum_of_all_tasks_on_one_slot_and_the_longest_chain_on_many() {
        let workload = Shape { jobs: 2, ..Shape::for_slots(2) }.draw(0);
        let graph = Graph::of(&workload);
        let seconds_on = |slots| {
            let (start, end, written) = (Duration::ZERO, Duration::from_secs(1), ByteCount::ZERO);
            let records = graph.tasks.iter();
            let mut records: Vec<_> =
                records.map(|task| TaskRecord { stage: task.stage, start, end, written }).collect();
            replay(&graph, &mut records, slots);
            records.iter().map(|record| record.end.as_secs() as usize).max()
        };
        assert_eq!(seconds_on(1), Some(graph.tasks.len()));
        assert_eq!(seconds_on(1000), workload.jobs.iter().map(|job| job.stages.len()).max());
    }
}

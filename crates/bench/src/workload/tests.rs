//! The workload's shape, checked over many seeds against what `pipelines` promises.

use super::*;

fn full_size_workloads() -> impl Iterator<Item = Workload> {
    (0..20).map(|seed| Shape::for_slots(32).draw(seed))
}

#[test]
fn a_seed_gives_one_workload_and_another_seed_another() {
    let shape = Shape::for_slots(4);
    assert_eq!(shape.draw(1), shape.draw(1));
    assert_ne!(shape.draw(1), shape.draw(2));
}

#[test]
fn jobs_and_stages_have_the_promised_sizes_on_any_machine() {
    for (slots, seed) in [1, 2, 8, 32].into_iter().flat_map(|n| (0..20).map(move |seed| (n, seed)))
    {
        let workload = Shape::for_slots(slots).draw(seed);
        assert!(workload.jobs.len() >= 2 * slots);
        assert!(workload.jobs.iter().all(|job| (40..=60).contains(&job.stages.len())));
        assert!(workload.stages().all(|(_, stage)| (2..=32).contains(&stage.tasks())));
        assert!(workload.task_count() >= 8 * workload.stages().count());
    }
}

#[test]
fn the_median_task_writes_about_ten_mebibytes_and_the_largest_is_bounded() {
    for workload in full_size_workloads() {
        let mut sizes: Vec<_> = workload.stages().flat_map(|(_, it)| &it.task_sizes).collect();
        sizes.sort();
        assert!((ByteCount::mib(9)..ByteCount::mib(11)).contains(sizes[sizes.len() / 2]));
        assert!(workload.largest_task() <= ByteCount::mib(160));
    }
}

#[test]
fn stage_sizes_are_close_to_log_normal() {
    for workload in full_size_workloads() {
        let logs: Vec<_> = workload.stages().map(|(_, it)| (it.size().0 as f64).ln()).collect();
        let count = logs.len() as f64;
        let mean = logs.iter().sum::<f64>() / count;
        let sigma = (logs.iter().map(|log| (log - mean).powi(2)).sum::<f64>() / count).sqrt();
        let within =
            |sigmas| logs.iter().filter(|&log| (log - mean).abs() < sigmas * sigma).count();
        assert!((0.7..1.0).contains(&sigma), "{sigma}");
        assert!((0.63..0.73).contains(&(within(1.0) as f64 / count)));
        assert!((0.93..0.98).contains(&(within(2.0) as f64 / count)));
    }
}

#[test]
fn about_every_fifth_stage_is_a_shuffle_with_one_skewed_partition() {
    for workload in full_size_workloads() {
        let inputs = workload.stages().map(|(_, stage)| &stage.input);
        let shuffles: Vec<_> = inputs.filter(|input| matches!(input, Input::Shuffle(_))).collect();
        let spacing = workload.stages().count() as f64 / shuffles.len() as f64;
        assert!((4.5..5.5).contains(&spacing), "{spacing}");
        for shuffle in shuffles {
            let sizes = workload.input_sizes(shuffle);
            let least = sizes.iter().min().unwrap();
            assert_eq!(sizes.iter().filter(|&size| *size > least.scaled(2.9)).count(), 1);
        }
    }
}

#[test]
fn half_of_the_bytes_are_incompressible() {
    for workload in full_size_workloads() {
        let bytes = |format| -> f64 {
            let stages = workload.stages().filter(|(_, stage)| stage.format == format);
            stages.map(|(_, stage)| stage.size().0 as f64).sum()
        };
        assert!((0.93..1.07).contains(&(bytes(Format::Sealed) / bytes(Format::Text))));
    }
}

#[test]
fn the_hottest_table_is_read_far_more_than_the_coldest() {
    for workload in full_size_workloads() {
        let mut joins = std::collections::BTreeMap::<usize, usize>::new();
        for table in workload.stages().filter_map(|(_, stage)| stage.table()) {
            *joins.entry(table).or_default() += 1;
        }
        assert!(joins.values().max().unwrap() > &(4 * joins.values().min().unwrap()));
    }
}

#[test]
fn final_and_handed_off_stages_are_kept_and_no_others() {
    for workload in full_size_workloads() {
        let hand_offs: Vec<_> = workload
            .stages()
            .filter_map(|(index, stage)| match stage.input {
                Input::OneToOne(source) if source.job < index.job => Some(source),
                _ => None,
            })
            .collect();
        assert_eq!(hand_offs.len(), workload.jobs.len() / 4);
        for (index, stage) in workload.stages() {
            let last = index.stage + 1 == workload.jobs[index.job].stages.len();
            assert_eq!(stage.kept, last || hand_offs.contains(&index));
            assert!(!stage.kept || stage.operator.outputs() == 1);
        }
    }
}

//! Gives each worker cores of its own, when many workers' slots come to exactly the machine's cores.
//!
//! Left to itself, the kernel keeps a twentieth of a large machine idle while tasks share the other
//! cores (journal/main-job-speed.md). It also makes workers more like separate machines: a dead one's
//! cores do none of the others' work.

use rustix::thread::{CpuSet, sched_getaffinity};

use super::plan::{Node, Plan, Role};

/// Fewer would gain little, and would crowd the first cores when several clusters share a machine.
const WORKERS_MIN: u32 = 8;

/// The cores that a node is confined to, if it is.
pub(super) fn of(plan: &Plan, node: &Node) -> Option<CpuSet> {
    let allowed = sched_getaffinity(None).ok()?;
    let all: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
    let mut workers = plan.nodes.iter().filter(|other| other.role == Role::Worker);
    let number = workers.position(|worker| worker == node)?;
    let mut own = CpuSet::new();
    share(&all, plan.options.workers, plan.options.slots, number)?
        .iter()
        .for_each(|&it| own.set(it));
    Some(own)
}

fn share(cores: &[usize], workers: u32, slots: u32, number: usize) -> Option<&[usize]> {
    let is_exact = cores.len() as u64 == u64::from(workers) * u64::from(slots);
    cores.chunks(slots as usize).nth(number).filter(|_| is_exact && workers >= WORKERS_MIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cores_are_dealt_out_only_to_many_workers_that_fill_them_exactly() {
        let cores: Vec<_> = (4..20).collect();
        assert_eq!(share(&cores, 16, 1, 15), Some(&[19][..]));
        assert_eq!(share(&cores, 8, 2, 1), Some(&[6, 7][..]));
        assert_eq!(
            [(4, 4), (8, 1), (32, 1)].map(|(n, slots)| share(&cores, n, slots, 0)),
            [None; 3]
        );
    }
}

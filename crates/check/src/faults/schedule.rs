//! Draws the faults of a run from its seed, in rounds of up to three that overlap.

use std::time::Duration;

use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};

use crate::testbed::{Role, Tampering};

/// Which hosts a fault strikes. Numbers wrap around.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Target {
    One(Role, usize),
    All(Role),
    /// Whichever coordinator leads at the time.
    Leader,
    /// The leader and one client, which goes on asking it.
    LeaderWithClient(usize),
    /// Its workers, its coordinator and its clients.
    Rack(usize),
    /// The hosts whose bits are set.
    Subset(u64),
    EveryNode,
}

/// Which of the packets between a target and the other hosts are lost.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Direction {
    Both,
    Inward,
    Outward,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Kind {
    /// It stays down while the fault lasts.
    Kill(Target),
    /// It is killed, and started at once.
    Restart(Target),
    Pause(Target),
    Lose {
        target: Target,
        direction: Direction,
        percent: u32,
    },
    Tamper(Target, Tampering),
    /// The client that is mostly in mid-write is killed.
    KillClient,
    FullDisk(Target),
    EmptyDisk(Target),
    /// It comes back with its disk as it was when the fault began.
    OldDisk(Target),
    /// Rule 9's worst case. Writes reach only the leader and one follower. Then that follower comes
    /// back without them, and can reach only the coordinator that never had them.
    OldDiskMajority,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Fault {
    pub(super) kind: Kind,
    /// From the start of its round.
    pub(super) delay: Duration,
    pub(super) duration: Duration,
}

#[derive(Debug, PartialEq)]
pub(super) struct Round {
    pub(super) faults: Vec<Fault>,
    /// How long nothing is wrong afterwards.
    pub(super) calm: Duration,
}

impl Kind {
    pub(super) fn is_of_disk(self) -> bool {
        matches!(
            self,
            Self::FullDisk(_) | Self::EmptyDisk(_) | Self::OldDisk(_) | Self::OldDiskMajority
        )
    }

    /// One of each sort.
    fn deck(random: &mut SmallRng) -> Vec<Self> {
        use {Direction::*, Role::*, Target::*};
        let mut any = || random.random_range(0..1000);
        let (durable, workers) = (All(Durable), All(Worker));
        let nodes = [Leader, One(Coordinator, any()), One(Worker, any()), Rack(any()), durable];
        let mut deck = Vec::from(nodes.map(Self::Kill));
        deck.extend(nodes.map(Self::Pause));
        deck.extend([workers, All(Coordinator)].map(Self::Kill));
        deck.extend([workers, All(Coordinator)].map(Self::Pause));
        deck.extend(
            [Leader, One(Worker, any()), Rack(any()), workers, EveryNode].map(Self::Restart),
        );
        deck.extend([Leader, One(Worker, any()), durable].map(Self::FullDisk));
        deck.extend([One(Coordinator, any()), One(Worker, any())].map(Self::EmptyDisk));
        deck.extend([Self::OldDisk(Leader), Self::OldDisk(One(Coordinator, any()))]);
        deck.extend([Self::OldDiskMajority, Self::KillClient, Self::KillClient]);
        for tampering in [Tampering::Slow, Tampering::Corrupt, Tampering::Short] {
            deck.extend([durable, workers].map(|target| Self::Tamper(target, tampering)));
        }
        let lose = |target, direction, percent| Self::Lose { target, direction, percent };
        deck.extend([LeaderWithClient(any()), Rack(any()), durable].map(|it| lose(it, Both, 100)));
        for direction in [Inward, Outward] {
            let targets = [LeaderWithClient(any()), One(Worker, any())];
            deck.extend(targets.map(|target| lose(target, direction, 100)));
        }
        for (direction, percent) in [(Both, 100), (Outward, 100), (Both, 5), (Both, 30)] {
            deck.push(lose(Subset(random.random()), direction, percent));
        }
        deck
    }
}

/// Rounds without end. Faults are dealt from a shuffled deck, so a short run meets many sorts and a
/// long one meets each as often as any other. Every run starts with rule 9's worst case.
pub(super) fn rounds(mut random: SmallRng) -> impl Iterator<Item = Round> {
    let mut deck = Vec::new();
    let second = Duration::from_secs(1);
    let fault = Fault { kind: Kind::OldDiskMajority, delay: Duration::ZERO, duration: second };
    let first = Round { faults: vec![fault], calm: second * 3 };
    std::iter::once(first).chain(std::iter::repeat_with(move || {
        let mut faults: Vec<Fault> = Vec::new();
        for _ in 0..*[1, 2, 2, 3].choose(&mut random).unwrap_or(&1) {
            if deck.is_empty() {
                deck = Kind::deck(&mut random);
            }
            let index = random.random_range(0..deck.len());
            // Bad disks are tolerated on a minority only.
            if deck[index].is_of_disk() && faults.iter().any(|fault| fault.kind.is_of_disk()) {
                continue;
            }
            let delay = if faults.is_empty() { 0 } else { random.random_range(0..2500) };
            faults.push(Fault {
                kind: deck.swap_remove(index),
                delay: Duration::from_millis(delay),
                duration: Duration::from_millis(random.random_range(300..5000)),
            });
        }
        Round { faults, calm: Duration::from_millis(random.random_range(500..5000)) }
    }))
}

/// The gateway's own faults, without end. They go on beside the rounds, so those lose no time to them.
pub(super) fn of_gateway(mut random: SmallRng) -> impl Iterator<Item = Fault> {
    let target = Target::All(Role::Gateway);
    let lose = |direction, percent| Kind::Lose { target, direction, percent };
    let kinds = [
        Kind::Restart(target),
        Kind::Pause(target),
        lose(Direction::Both, 100),
        Kind::Kill(target),
        lose(Direction::Inward, 100),
        Kind::EmptyDisk(target),
        lose(Direction::Outward, 100),
        lose(Direction::Both, 20),
    ];
    kinds.into_iter().cycle().map(move |kind| Fault {
        kind,
        delay: Duration::from_millis(random.random_range(3000..12_000)),
        duration: Duration::from_millis(random.random_range(300..5000)),
    })
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_seed_always_gives_the_same_faults() {
        let draw = |seed| rounds(SmallRng::seed_from_u64(seed)).take(100).collect::<Vec<_>>();
        assert_eq!(draw(1), draw(1));
        assert_ne!(draw(1), draw(2));
    }
}

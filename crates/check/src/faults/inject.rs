//! Does to the testbed what a fault says, and undoes it.

use std::time::Duration;

use anyhow::Result;
use rustix::process::Signal;
use tokio::time::sleep;

use super::schedule::{Direction, Fault, Kind, Target};
use crate::{
    history::{Line, now},
    testbed::{Cut, Host, RACKS, Role, Testbed},
};

/// Long enough for an election, and for some writes after it.
const ELECTION: Duration = Duration::from_secs(3);

pub(super) async fn inject(testbed: &Testbed, fault: Fault) -> Result<()> {
    sleep(fault.delay).await;
    let hosts = resolve(testbed, fault.kind).await;
    let names: Vec<&str> = hosts.iter().map(|host| &*host.name).collect();
    let what = format!("{:?} for {:?}: {}", fault.kind, fault.duration, names.join(" "));
    testbed.recorder.write(&Line::Fault { at: now(), what });
    let lasting = sleep(fault.duration);
    match fault.kind {
        Kind::Kill(_) => {
            Host::kill(&hosts)?;
            lasting.await;
        }
        Kind::Restart(_) | Kind::KillClient => Host::kill(&hosts)?,
        Kind::Pause(_) => {
            hosts.iter().try_for_each(|host| host.signal(Signal::STOP))?;
            lasting.await;
            hosts.iter().try_for_each(|host| host.signal(Signal::CONT))?;
        }
        Kind::Lose { direction, percent, .. } => {
            let _cuts = cut_off(testbed, &hosts, direction, percent)?;
            lasting.await;
        }
        Kind::Tamper(_, tampering) => {
            hosts.iter().for_each(|host| host.tamper(Some(tampering)));
            lasting.await;
            hosts.iter().for_each(|host| host.tamper(None));
        }
        Kind::FullDisk(_) => {
            hosts[0].set_disk_full(true)?;
            lasting.await;
            hosts[0].set_disk_full(false)?;
        }
        Kind::EmptyDisk(_) => {
            Host::kill(&hosts)?;
            hosts[0].disk.empty()?;
        }
        Kind::OldDisk(_) => {
            copy_disk(testbed, hosts[0])?;
            lasting.await;
            roll_back(testbed, hosts[0])?;
        }
        Kind::OldDiskMajority => old_disk_majority(testbed, hosts[0]).await?,
    }
    hosts.iter().try_for_each(|host| host.start())
}

async fn resolve(testbed: &Testbed, kind: Kind) -> Vec<&Host> {
    let target = match kind {
        Kind::Kill(target)
        | Kind::Restart(target)
        | Kind::Pause(target)
        | Kind::Lose { target, .. }
        | Kind::Tamper(target, _)
        | Kind::FullDisk(target)
        | Kind::EmptyDisk(target)
        | Kind::OldDisk(target) => target,
        Kind::KillClient => Target::One(Role::Client, 0),
        Kind::OldDiskMajority => Target::Leader,
    };
    let one = |role, number: usize| {
        let hosts = testbed.role(role);
        hosts[number % hosts.len()]
    };
    let all = testbed.hosts.iter();
    let mut hosts = match target {
        Target::One(role, number) => return vec![one(role, number)],
        Target::All(role) => testbed.role(role),
        Target::Leader => vec![testbed.leader().await],
        Target::LeaderWithClient(number) => vec![testbed.leader().await, one(Role::Client, number)],
        Target::Rack(number) => {
            all.filter(|host| host.rack == number % RACKS && host.role != Role::Durable).collect()
        }
        Target::Subset(bits) => all
            .zip(0..)
            .filter(|(_, bit)| bits.rotate_right(*bit) & 1 == 1)
            .map(|it| it.0)
            .collect(),
        Target::EveryNode => all.collect(),
    };
    // A client that dies leaves its files for good, so only the one that keeps few is killed.
    if matches!(kind, Kind::Kill(_) | Kind::Restart(_)) {
        hosts.retain(|host| host.role.is_node());
    }
    hosts
}

fn cut_off(testbed: &Testbed, hosts: &[&Host], way: Direction, percent: u32) -> Result<Vec<Cut>> {
    let is_outside = |host: &&Host| hosts.iter().all(|inside| inside.name != host.name);
    let others: Vec<&Host> = testbed.hosts.iter().filter(is_outside).collect();
    let inward = (way != Direction::Outward).then(|| testbed.network.lose(&others, hosts, percent));
    let outward = (way != Direction::Inward).then(|| testbed.network.lose(hosts, &others, percent));
    inward.into_iter().chain(outward).collect()
}

fn copy_disk(testbed: &Testbed, host: &Host) -> Result<()> {
    Host::kill(&[host])?;
    host.disk.copy_to(&testbed.spare_disk())?;
    host.start()
}

fn roll_back(testbed: &Testbed, host: &Host) -> Result<()> {
    Host::kill(&[host])?;
    host.disk.roll_back(&testbed.spare_disk())?;
    host.start()
}

async fn old_disk_majority(testbed: &Testbed, leader: &Host) -> Result<()> {
    let mut followers = testbed.role(Role::Coordinator);
    followers.retain(|host| host.name != leader.name);
    let (forgetful, ignorant) = (followers[0], followers[1]);
    copy_disk(testbed, forgetful)?;
    sleep(ELECTION / 2).await;
    let behind = cut_off(testbed, &[ignorant], Direction::Both, 100)?;
    sleep(ELECTION / 2).await;
    let _away = cut_off(testbed, &[leader], Direction::Both, 100)?;
    roll_back(testbed, forgetful)?;
    drop(behind);
    sleep(ELECTION * 2).await;
    Ok(())
}

//! The figures in journal/metadata-store.md. It asserts nothing, and runs only when asked for:
//! `cargo test --release --workspace --test faults speed -- --ignored --nocapture`

use std::time::{Duration, Instant};

use futures::future::join_all;
use regrow_core::Request;

use crate::cluster::{Cluster, read, write};

const PHASE_TIME: Duration = Duration::from_secs(3);

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement"]
async fn print_latencies_rates_and_failover_times() {
    let mut cluster = Cluster::prepare(3).await;
    for config in &mut cluster.configs {
        config.advertise = Some(config.listen.clone());
    }
    let start = Instant::now();
    cluster.create(3).await;
    println!("creation: {:.2?}", start.elapsed());
    let [leader, ..] = cluster.roles().await;

    let before = cpu_time(&cluster);
    tokio::time::sleep(PHASE_TIME).await;
    println!("idle: {:.2?} of CPU in {PHASE_TIME:?}, all three", cpu_time(&cluster) - before);
    measure(&cluster, leader, "reads", 1, || read("none")).await;
    for clients in [1, 32, 512] {
        let request = || write(&format!("r{:x}", rand::random::<u64>()), 256);
        measure(&cluster, leader, "writes", clients, request).await;
    }

    for round in 0..5 {
        let [leader, second, third] = cluster.roles().await;
        cluster.kill(leader);
        let start = Instant::now();
        cluster.write(&[second, third], &format!("failover{round}")).await;
        println!("failover: {:.2?}", start.elapsed());
        cluster.start(leader);
    }
    cluster.roles().await;
    (0..3).for_each(|index| cluster.kill(index));
    let start = Instant::now();
    (0..3).for_each(|index| cluster.start(index));
    cluster.write(&[0, 1, 2], "restart").await;
    println!("restart of all three: {:.2?}", start.elapsed());
}

async fn measure(
    cluster: &Cluster,
    leader: usize,
    what: &str,
    clients: usize,
    request: fn() -> Request,
) {
    let connections = Vec::from_iter((0..8).map(|_| cluster.client(leader)));
    let (start, cpu_before) = (Instant::now(), cpu_time(cluster));
    let tasks = connections.iter().cloned().cycle().take(clients).map(|mut client| {
        tokio::spawn(async move {
            let mut latencies = Vec::new();
            while start.elapsed() < PHASE_TIME {
                let sent = Instant::now();
                _ = client.call(request()).await.unwrap();
                latencies.push(sent.elapsed());
            }
            latencies
        })
    });
    let mut latencies: Vec<_> =
        join_all(tasks).await.into_iter().flat_map(Result::unwrap).collect();
    latencies.sort();
    let count = latencies.len();
    println!(
        "{what}, {clients} clients: {:.0} a second, median {:.2?}, p99 {:.2?}, CPU {:.0?} each",
        count as f64 / start.elapsed().as_secs_f64(),
        latencies[count / 2],
        latencies[count * 99 / 100],
        (cpu_time(cluster) - cpu_before) / count as u32,
    );
}

/// Of all three coordinators.
fn cpu_time(cluster: &Cluster) -> Duration {
    let ticks = (0..3).map(|index| {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", cluster.pid(index))).unwrap();
        let user_and_system = stat.rsplit_once(") ").unwrap().1.split(' ').skip(11).take(2);
        user_and_system.map(|field| field.parse::<u64>().unwrap()).sum::<u64>()
    });
    Duration::from_millis(ticks.sum::<u64>() * 10)
}

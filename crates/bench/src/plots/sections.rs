//! Which figures of each benchmark the page shows, and the bars that they are held to.

use serde_json::Value;

use super::{
    Bar::{self, AtLeast, AtMost},
    Panel, Row,
};

/// The name of a file of results, and what is made of its runs.
type Section = (&'static str, fn(&[Value]) -> Vec<Panel>);

pub(super) const SECTIONS: [Section; 7] = [
    ("pipelines", pipelines),
    ("rivals", rivals),
    ("tail", tail),
    ("io", io),
    ("python", python),
    ("machines", machines),
    ("gain", gain),
];

/// The number at a JSON pointer, in each run that has one.
fn figures<'a>(
    runs: impl IntoIterator<Item = &'a Value>,
    pointer: &str,
) -> impl Iterator<Item = f64> {
    runs.into_iter().filter_map(move |run| run.pointer(pointer)?.as_f64())
}

/// A row that is labelled with its name in the JSON.
fn named(runs: &[Value], name: &str, bar: Option<Bar>) -> Option<Row> {
    Row::new(name, figures(runs, &format!("/{name}")), bar)
}

fn panel(title: &'static str, rows: impl IntoIterator<Item = Option<Row>>) -> Panel {
    Panel { title, rows: rows.into_iter().flatten().collect() }
}

/// Figures with their bars, and below them the same with the read-back on the clock.
fn with_and_without_read_back(
    title: &'static str,
    runs: &[Value],
    bars: &[(&str, f64)],
) -> Vec<Panel> {
    let read_back = |name| Row::new(name, figures(runs, &format!("/with_read_back/{name}")), None);
    vec![
        panel(title, bars.iter().map(|&(name, bar)| named(runs, name, Some(AtLeast(bar))))),
        panel("The same, with the read-back on the clock", bars.iter().map(|bar| read_back(bar.0))),
    ]
}

fn pipelines(runs: &[Value]) -> Vec<Panel> {
    let bars = [("share", 0.8), ("share_rack_loss", 0.7), ("share_of_system_tmpfs", 1.0)];
    with_and_without_read_back("Jobs an hour, as a share of no store", runs, &bars)
}

fn rivals(runs: &[Value]) -> Vec<Panel> {
    let bars = [
        ("over_two_copies", 1.1),
        ("over_three_copies", 1.3),
        ("over_write_through", 4.0),
        ("over_ray", 1.25),
    ];
    let each = |title, figure: &str, unit: f64| {
        let rows = ["regrow", "two_copies", "three_copies", "write_through", "ray"].map(|name| {
            Row::new(name, figures(runs, &format!("/{figure}/{name}")).map(|it| it / unit), None)
        });
        panel(title, rows)
    };
    let mut panels = vec![each("Jobs an hour, with a rack lost", "jobs_per_hour", 1.0)];
    panels.extend(with_and_without_read_back("regrow over each rival", runs, &bars));
    panels.push(each("Peak memory, GB", "memory_bytes", 1e9));
    panels.push(each("Network, GB", "network_bytes", 1e9));
    panels
}

fn tail(runs: &[Value]) -> Vec<Panel> {
    // These figures are in every line, and are null when they are infinite.
    let ratio = |name: &str, bar| {
        Row::new(name, runs.iter().map(|run| run[name].as_f64().unwrap_or(f64::INFINITY)), bar)
    };
    let time = |fault: &str, percent: u64| {
        let time_in = |run: &Value| {
            let place = run["percentiles"].as_array()?.iter().position(|it| it == percent)?;
            run["job_time_s"][fault][place].as_f64()
        };
        Row::new(&format!("p{percent}, {fault}"), runs.iter().filter_map(time_in), None)
    };
    let faults = ["no_fault", "rack", "rack_and_leader"];
    let times = [50, 90, 99].map(|percent| faults.map(|fault| time(fault, percent)));
    let ratios = [
        ratio("p99_over_no_fault", Some(AtMost(1.5))),
        ratio("p99_over_no_fault_leader_too", None),
        ratio("p99_slowdown", None),
        ratio("p99_slowdown_leader_too", None),
    ];
    vec![
        panel("Seconds from a job's planned arrival to its end", times.into_iter().flatten()),
        panel("With the fault, over without", ratios),
    ]
}

fn io(runs: &[Value]) -> Vec<Panel> {
    let shares = [("write_share", 0.6), ("local_read_share", 0.85), ("remote_read_share", 0.75)];
    let over_alluxio = [
        ("write_over_alluxio", Some(AtLeast(4.0))),
        ("local_read_over_alluxio", None),
        ("remote_read_over_alluxio", None),
    ];
    let rates = |title, clients: u32| {
        let rows = ["write", "local_read", "remote_read"].map(|step| {
            ["no_store", "regrow", "alluxio"].map(|store| {
                let pointer = format!("/gb_per_s/{step}/{clients}/{store}");
                Row::new(&format!("{step}, {store}"), figures(runs, &pointer), None)
            })
        });
        panel(title, rows.into_iter().flatten())
    };
    vec![
        panel(
            "As a share of no store",
            shares.map(|(name, bar)| named(runs, name, Some(AtLeast(bar)))),
        ),
        panel("regrow over Alluxio", over_alluxio.map(|(name, bar)| named(runs, name, bar))),
        rates("GB/s with 1 client", 1),
        rates("GB/s with 8 clients", 8),
    ]
}

fn python(runs: &[Value]) -> Vec<Panel> {
    let reads = [("read_share", Some(AtLeast(0.8))), ("read_share_4mib", None)];
    let tpch = [
        ("tpch_slowdown", Some(AtMost(1.5))),
        ("tpch_cold_slowdown", None),
        ("tpch_rack_loss_slowdown", None),
        ("tpch_wrong", Some(AtMost(0.0))),
    ];
    let row = |(name, bar)| named(runs, name, bar);
    vec![
        panel("Reading Arrow data, as a share of a mapped tmpfs file", reads.map(row)),
        panel("TPC-H's time over that of plain processes, and its wrong answers", tpch.map(row)),
    ]
}

/// Each size is held to 80% of what the smallest would give in proportion.
fn machines(runs: &[Value]) -> Vec<Panel> {
    let mut sizes: Vec<_> = runs.iter().filter_map(|run| run["workers"].as_u64()).collect();
    sizes.sort_unstable();
    sizes.dedup();
    let row = |workers: u64, name: &str, bar| {
        let runs = runs.iter().filter(|run| run["workers"] == workers);
        Row::new(&format!("{name}, {workers} workers"), figures(runs, &format!("/{name}")), bar)
    };
    let linear = |workers: u64| {
        let least = *sizes.first().filter(|&&least| least < workers)?;
        Some(row(least, "jobs_per_hour", None)?.median() * workers as f64 / least as f64)
    };
    let rate =
        |&workers| row(workers, "jobs_per_hour", linear(workers).map(|it| AtLeast(0.8 * it)));
    let over = |&workers| row(workers, "over_two_copies", (workers == 16).then_some(AtLeast(1.5)));
    vec![
        panel("Jobs an hour, against 80% of linear", sizes.iter().map(rate)),
        panel("With a rack lost", sizes.iter().map(over)),
    ]
}

/// Runs of `pipelines`, by commit. The one that is named last is the newest.
fn gain(runs: &[Value]) -> Vec<Panel> {
    let mut commits: Vec<&str> = Vec::new();
    for commit in runs.iter().filter_map(|run| run["commit"].as_str()) {
        commits.retain(|&other| other != commit);
        commits.push(commit);
    }
    let row = |commit: &str, pointer| {
        Row::new(commit, figures(runs.iter().filter(|run| run["commit"] == commit), pointer), None)
    };
    let each = |title, pointer| panel(title, commits.iter().map(|commit| row(commit, pointer)));
    let gains = commits.iter().map(|commit| {
        let median = |commit| Some(row(commit, "/share_rack_loss")?.median());
        let gain = median(commits.last()?)? / median(commit)?;
        Row::new(commit, [gain].into_iter(), None)
    });
    vec![
        each("share", "/share"),
        each("share_rack_loss", "/share_rack_loss"),
        panel("The newest commit's median share_rack_loss, over each one's", gains),
    ]
}

//! The tables of `io`, and its line of JSON.

use comfy_table::CellAlignment;
use regrow_core::ByteRate;
use serde_json::json;

use super::{Rates, Step, hot::Hot};
use crate::report::print_table;

/// What was measured with one number of clients.
pub(super) struct Findings {
    pub(super) clients: u32,
    pub(super) plain: Rates,
    pub(super) regrow: Rates,
    /// Empty if it was left out.
    pub(super) alluxio: Rates,
}

/// Each of regrow's steps, what it is compared with, its title, and its name in the JSON.
const COMPARISONS: [(Step, Step, &str, &str); 5] = [
    (Step::Write, Step::Write, "write", "write"),
    (Step::WriteOneByOne, Step::Write, "write, a job for each file", "write_one_by_one"),
    (Step::LocalRead, Step::LocalRead, "local read", "local_read"),
    (Step::LocalReadWhole, Step::LocalRead, "local read, verified first", "local_read_whole"),
    (Step::RemoteRead, Step::RemoteRead, "remote read", "remote_read"),
];

pub(super) fn print(findings: &[Findings], hot: &Hot) {
    let (mut rows, mut line) = (Vec::new(), json!({}));
    for (step, against, title, name) in COMPARISONS {
        let (mut shares, mut over_alluxio) = (Vec::new(), Vec::new());
        for Findings { clients, plain, regrow, alluxio } in findings {
            let giga = |rate: &ByteRate| rate.0 as f64 / 1e9;
            let (plain, regrow) = (giga(&plain[&against]), giga(&regrow[&step]));
            let alluxio = alluxio.get(&against).map(giga);
            let (share, over) = (regrow / plain, alluxio.map(|alluxio| regrow / alluxio));
            shares.push(share);
            over_alluxio.extend(over);
            let figures = [Some(plain), Some(regrow), Some(share), alluxio, over];
            let cells = figures.map(|it| it.map_or("-".to_owned(), |it| format!("{it:.2}")));
            rows.push([&[title.to_owned(), clients.to_string()], &cells[..]].concat());
            line["gb_per_s"][name][clients.to_string()] =
                json!({ "no_store": plain, "regrow": regrow, "alluxio": alluxio });
        }
        line[format!("{name}_share")] = json!(shares.into_iter().reduce(f64::min));
        line[format!("{name}_over_alluxio")] = json!(over_alluxio.into_iter().reduce(f64::min));
    }
    let header = ["GB/s", "clients", "no store", "regrow", "share", "Alluxio", "over Alluxio"];
    print_table(&header, rows, CellAlignment::Right);

    let figures = [
        ("hot_fetchers", "workers that fetched it, at least", hot.fetchers),
        (
            "hot_first_holder_copies",
            "copies its first holder sent, at most",
            hot.copies_from_first_holder,
        ),
        (
            "hot_any_worker_copies",
            "copies any one worker sent, at most",
            hot.copies_from_any_worker,
        ),
        ("hot_ms", "until all had checked it, ms", hot.time.as_secs_f64() * 1e3),
    ];
    let rows = figures.map(|(_, title, figure)| vec![title.to_owned(), format!("{figure:.1}")]);
    let title = format!("one file, read by {} workers at once", hot.workers);
    print_table(&[&title, ""], rows.into(), CellAlignment::Right);
    figures.into_iter().for_each(|(name, _, figure)| line[name] = json!(figure));
    println!("{line}");
}

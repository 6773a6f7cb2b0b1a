//! A folder's parts have no names of their own, and must still behave like any other paths.

use std::collections::BTreeSet;

use regrow_core::{ByteCount, ErrorKind, Request, Response, StageSpec};
use regrow_sim::{Config, Work, World, stage};

use crate::rig::*;

/// Folders within folders, even within their parts. The last is too small for a record of its own.
const FOLDERS: [(&str, u32, u32); 6] = [
    ("/b/f", 20, 18),
    ("/b/f/part-00003-0000", 9, 1),
    ("/b/f/part-00003-00001", 4, 4),
    ("/b/f/a", 3, 3),
    ("/b/g", 12, 1),
    ("/b/f/part-00011", 2, 2),
];
const UPLOADS: [&str; 5] =
    ["/b/f/part-", "/b/f/part-00003", "/b/f/part-00003-00001x", "/b/f/part-3-1", "/b/h"];

fn fill(world: &mut World) -> BTreeSet<String> {
    let mut paths = BTreeSet::new();
    for (folder, tasks, outputs) in FOLDERS {
        let stage = stage("only", tasks, Work { bytes: ByteCount::kib(8), ..WORK }, vec![]);
        run(world, vec![kept_in(folder, StageSpec { outputs, ..stage })]);
        for (task, output) in (0..tasks * outputs).map(|at| (at / outputs, at % outputs)) {
            let suffix = if outputs == 1 { String::new() } else { format!("-{output:05}") };
            paths.insert(part(folder, task) + &suffix);
        }
    }
    for path in UPLOADS {
        world.write(path, MIB).unwrap();
        paths.insert(path.to_owned());
    }
    paths
}

fn assert_lists(world: &mut World, paths: &BTreeSet<String>) {
    let prefixes = ["/", "/b/f/", "/b/f/part-", "/b/f/part-00003", "/b/f/part-0001", "/b/g/part-1"];
    for (prefix, limit) in prefixes.into_iter().flat_map(|it| [1, 7, 1000].map(|size| (it, size))) {
        let (mut listed, mut after) = (Vec::new(), None);
        loop {
            let answer = world.ask(&Request::List { prefix: prefix.into(), after, limit });
            let Ok(Response::Entries(page)) = answer else { panic!("no page: {answer:?}") };
            listed.extend(page.items.iter().map(|entry| entry.path.to_string()));
            after = page.next;
            if after.is_none() {
                break;
            }
        }
        let expected: Vec<_> = paths.iter().filter(|it| it.starts_with(prefix)).cloned().collect();
        assert_eq!(listed, expected, "{prefix} in pages of {limit}");
    }
}

#[test]
fn parts_and_other_paths_are_listed_in_one_order_as_they_come_and_go() {
    let mut world = World::new(Config { is_thorough: false, ..without_cuts() });
    let mut paths = fill(&mut world);
    assert_lists(&mut world, &paths);

    for prefix in ["/b/f/part-0000", "/b/f/part-00012-0001", "/b/g/part-00004", "/b/f/part-00019"] {
        world.remove(prefix);
        paths.retain(|path| !path.starts_with(prefix));
    }
    let upload = world.write("/b/g/part-00004", MIB).unwrap();
    paths.insert("/b/g/part-00004".into());
    assert_lists(&mut world, &paths);
    world.lose_leader(SECOND);
    assert_lists(&mut world, &paths);
    assert_eq!(world.stat("/b/g/part-00004").unwrap().content, upload);

    world.remove("/b/");
    assert_lists(&mut world, &BTreeSet::new());
    fill(&mut world);
    world.remove("/b/");
    world.assert_all_is_collected();
}

#[test]
fn a_part_has_one_path_and_keeps_it_until_it_is_removed() {
    let mut world = World::new(Config { is_thorough: false, ..without_cuts() });
    fill(&mut world);
    world.remove("/b/g/part-00004");
    for path in ["00004", "00012", "5", "+0005", "00005-00000", "00005-"] {
        let error = world.stat(&format!("/b/g/part-{path}")).unwrap_err();
        assert_eq!(error.kind, ErrorKind::NotFound, "{path}");
    }
    assert_eq!(world.stat("/b/g/part-00005").unwrap().id.task, 5);
    assert_eq!(world.write("/b/g/part-00005", MIB).unwrap_err().kind, ErrorKind::Exists);

    let stages = vec![kept_in("/b/g", stage("again", 1, WORK, vec![]))];
    let (token, job) = (world.token(), regrow_core::JobSpec { name: "again".into(), stages });
    assert_eq!(world.ask(&Request::Submit { token, job }).unwrap_err().kind, ErrorKind::Exists);
}

#[test]
fn a_listing_by_folder_is_the_flat_one_with_each_folder_given_once() {
    let mut world = World::new(Config { is_thorough: false, ..without_cuts() });
    let mut keys = fill(&mut world);
    for odd in ["/b/f/a/\u{10ffff}", "/b/f/a/\u{10ffff}x", "/b/f/a0", "/b/f/a.x/y", "/c/d"] {
        world.write(odd, MIB).unwrap();
        keys.insert(odd.into());
    }
    for folder in ["/b/f", "/b/f/empty", "/b/e/deep/er"] {
        let (token, path) = (world.token(), folder.parse().unwrap());
        world.ask(&Request::MarkFolder { token, folder: path, is_marked: true }).unwrap();
        keys.insert(format!("{folder}/"));
    }
    for prefix in ["/", "/b/", "/b/f", "/b/f/", "/b/f/part-00003", "/x/"] {
        for (delimiter, limit) in [("/", 1), ("/", 1000), ("-", 3), ("00", 1000), ("", 7)] {
            let (mut listed, mut after) = (Vec::new(), None);
            loop {
                let (prefix, delimiter) = (prefix.into(), delimiter.into());
                let answer = world.ask(&Request::Browse { prefix, delimiter, after, limit });
                let Ok(Response::Listing(page)) = answer else { panic!("no page: {answer:?}") };
                listed.extend(page.items.iter().map(|item| item.key().to_owned()));
                after = page.next;
                if after.is_none() {
                    break;
                }
            }
            let rolled_up = |rest: &str| match rest.split_once(delimiter) {
                Some((name, _)) if !delimiter.is_empty() => format!("{prefix}{name}{delimiter}"),
                _ => format!("{prefix}{rest}"),
            };
            let expected = keys.iter().filter_map(|key| key.strip_prefix(prefix)).map(rolled_up);
            let expected = Vec::from_iter(BTreeSet::from_iter(expected));
            assert_eq!(listed, expected, "{prefix} by {delimiter:?} in pages of {limit}");
        }
    }
    world.remove("/b/");
    world.remove("/c/");
    world.assert_all_is_collected();
}

//! Putting, reading, listing and removing files.

use std::{fs, io::Write, process::Stdio};

use regrow_core::CHUNK_SIZE;

use crate::harness::{Site, noise, wait};

#[test]
fn files_of_awkward_sizes_come_back_whole() {
    let site = Site::up("");
    for size in [0, 1, CHUNK_SIZE - 1, CHUNK_SIZE, CHUNK_SIZE + 1, (3 << 20) + 17] {
        let (path, bytes) = (format!("/b/{size}"), noise(size as u64, size));
        site.put(&path, &bytes);
        site.regrow(&format!("get {path} copy")).succeeds();
        assert!(
            site.read(&path) == bytes && fs::read(site.path("copy")).unwrap() == bytes,
            "{size}"
        );
        assert_eq!(site.json(&format!("stat {path}"))["size"], size);
    }
}

#[test]
fn a_task_may_read_and_write_empty_files() {
    let site = Site::up("");
    site.put("/b/empty", "");
    site.regrow("run --in /b/empty --out /b/copy -- cp {in} {out}").succeeds();
    assert_eq!(site.text("/b/copy"), "");
}

#[test]
fn a_range_gives_exactly_its_bytes_from_memory_and_from_a_checkpoint() {
    let site = Site::up("");
    let bytes = noise(7, 3 * CHUNK_SIZE + 100);
    site.put("/b/file", &bytes);
    let check_ranges = || {
        let size = bytes.len();
        for (offset, length) in
            [(0, 1), (5, 0), (CHUNK_SIZE - 1, 2), (9, 2 * CHUNK_SIZE), (size - 3, 9)]
        {
            let expected = &bytes[offset..size.min(offset + length)];
            let range = format!("--offset {offset} --length {length}");
            assert!(site.read(&format!("/b/file {range}")) == expected, "{range}");
            site.regrow(&format!("get /b/file part {range}")).succeeds();
            assert!(fs::read(site.path("part")).unwrap() == expected, "{range}");
        }
        assert!(site.read("/b/file --offset 256KiB") == bytes[256 << 10..]);
        assert_eq!(site.text("/b/file --offset 1GiB"), "");
    };
    check_ranges();
    site.cluster.kill(&site.workers()).unwrap();
    site.up_again();
    check_ranges();
}

#[test]
fn an_upload_may_be_bigger_than_any_worker() {
    let site = Site::up("--workers 2 --memory 32MiB --durable-rate 1GB/s");
    let bytes = noise(3, 80 << 20);
    site.put("/b/big", &bytes);
    assert!(site.read("/b/big") == bytes);
    site.regrow("run --in /b/big --out /b/copy -- cp {in} {out}").fails(1, &["memory"]);
    site.assert_unharmed();
}

#[test]
fn put_reads_stdin_and_saves_nothing_if_it_is_killed_half_way() {
    let site = Site::up("");
    let bytes = noise(4, 5 << 20);
    let start = || {
        let mut put = site.command("put - /b/piped").stdin(Stdio::piped()).spawn().unwrap();
        put.stdin.as_mut().unwrap().write_all(&bytes).unwrap();
        put
    };
    let mut killed = start();
    killed.kill().unwrap();
    killed.wait().unwrap();
    assert_eq!(site.list("/"), [""; 0]);

    wait(start()).succeeds();
    assert!(site.read("/b/piped") == bytes);
}

#[test]
fn listing_and_removing_go_past_a_page() {
    let site = Site::up("");
    let job = "[[stages]]\nname = 'many'\ntasks = 21\noutputs = 100\noutput = '/b/many'\n\
               command = ['sh', '-c', 'for file in {out}; do echo {task} > $file; done']";
    site.submit_and_wait(job).succeeds();
    site.put("/b/many-more", "beside the folder");

    let name = |number: u32| format!("/b/many/part-{:05}-{:05}", number / 100, number % 100);
    assert!(site.list("/b/many/") == (0..2100).map(name).collect::<Vec<_>>());
    assert_eq!(site.regrow("ls /b/many").succeeds().text().lines().count(), 2101);
    assert_eq!(site.text(&name(2099)), "20\n");

    site.regrow("rm /b/many").fails(1, &["-r"]);
    site.regrow("rm -r /").fails(2, &[]);
    assert_eq!(site.json("rm -r /b/many")["removed"], 2100);
    assert_eq!(site.list("/"), ["/b/many-more"]);
}

#[test]
fn a_removed_path_can_name_another_file() {
    let site = Site::up("");
    site.put("/b/name", "first");
    let first = site.json("stat /b/name");
    site.regrow("rm /b/name").succeeds();
    site.regrow("cat /b/name").fails(1, &["/b/name"]);
    site.regrow("rm -f /b/name").succeeds();

    site.run("--out /b/name", "printf second > {out}").succeeds();
    assert_eq!(site.text("/b/name"), "second");
    assert_ne!(site.json("stat /b/name")["id"], first["id"]);
}

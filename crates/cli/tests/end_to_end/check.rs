//! Checking a cluster's metadata against its checkpoints.

use std::{fs, path::PathBuf};

use crate::harness::{Site, noise};

/// The file in which the durable service keeps the largest object.
fn largest_object(site: &Site) -> PathBuf {
    let bucket = site.cluster.data_dir(&site.storage()[0]).join("buckets/regrow");
    let files = fs::read_dir(bucket).unwrap().map(|entry| entry.unwrap().path());
    files.max_by_key(|file| file.metadata().unwrap().len()).unwrap()
}

#[test]
fn a_check_finds_a_damaged_checkpoint_and_a_missing_one() {
    let site = Site::up("");
    // More than a page of records comes before the one that is damaged.
    (0..70).for_each(|number| site.put(&format!("/b/{number}"), "small"));
    site.put("/b/large", noise(1, 1 << 20));
    assert_eq!(site.json("check --verify")["checkpoints"], 71);

    let (object, durable) = (largest_object(&site), site.storage());
    let mut bytes = fs::read(&object).unwrap();
    bytes[500_000] ^= 1;
    fs::write(&object, bytes).unwrap();
    site.regrow("check").succeeds();
    assert!(
        site.regrow("check --verify").fails(1, &["disagree"]).text().contains("cannot be read")
    );

    site.cluster.kill(&durable).unwrap();
    fs::remove_file(&object).unwrap();
    site.up_again();
    assert!(site.regrow("check").fails(1, &["disagree"]).text().contains("is missing"));

    site.regrow("rm /b/large").succeeds();
    assert_eq!(site.json("check --verify")["checkpoints"], 70);
}

//! The service, as any S3 client sees it.

use std::time::{Duration, Instant};

use futures::TryStreamExt;
use object_store::{
    Error, ObjectStore, ObjectStoreExt,
    aws::AmazonS3,
    list::{PaginatedListOptions, PaginatedListStore},
    multipart::MultipartStore,
    path::Path,
};
use regrow_core::ByteRate;
use regrow_durable::service::Service;

use crate::harness::*;

async fn get(s3: &AmazonS3, key: &Path) -> object_store::Result<bytes::Bytes> {
    s3.get(key).await?.bytes().await
}

async fn put_in_parts(s3: &AmazonS3, key: &Path, parts: &[&'static str]) {
    let mut upload = s3.put_multipart(key).await.unwrap();
    for &part in parts {
        upload.put_part(part.into()).await.unwrap();
    }
    upload.complete().await.unwrap();
}

#[tokio::test]
async fn nothing_is_served_without_the_right_signature() {
    let durable = Durable::start(FAST).await;
    let (s3, key) = (durable.s3().build().unwrap(), Path::from("key"));
    s3.put(&key, "secret".into()).await.unwrap();
    for stranger in [
        durable.s3().with_skip_signature(true),
        durable.s3().with_secret_access_key("wrong"),
        durable.s3().with_access_key_id("wrong"),
    ] {
        let stranger = stranger.build().unwrap();
        assert!(matches!(get(&stranger, &key).await, Err(Error::PermissionDenied { .. })));
        assert!(stranger.head(&key).await.is_err());
        assert!(stranger.put(&key, "other".into()).await.is_err());
        assert!(stranger.create_multipart(&key).await.is_err());
        assert!(stranger.delete(&key).await.is_err());
        assert!(stranger.list(None).try_next().await.is_err());
    }
    assert_eq!(get(&s3, &key).await.unwrap(), "secret");
}

#[tokio::test]
async fn an_object_in_parts_is_read_replaced_and_deleted_like_any_other() {
    let durable = Durable::start(FAST).await;
    let (s3, key) = (durable.s3().build().unwrap(), Path::from("a/b"));
    s3.put(&key, "plain".into()).await.unwrap();
    put_in_parts(&s3, &key, &["old"]).await;
    put_in_parts(&s3, &key, &["012", "", "3", "456789"]).await;
    assert_eq!(s3.head(&key).await.unwrap().size, 10);
    for (start, end) in [(0, 10), (2, 5), (3, 4), (9, 10)] {
        let read = s3.get_range(&key, start as u64..end as u64).await.unwrap();
        assert_eq!(read, "0123456789"[start..end]);
    }
    assert!(s3.get_range(&key, 10..11).await.is_err());
    s3.put(&key, "plain again".into()).await.unwrap();
    assert_eq!(get(&s3, &key).await.unwrap(), "plain again");
    put_in_parts(&s3, &key, &["last"]).await;
    s3.delete(&key).await.unwrap();
    assert!(matches!(get(&s3, &key).await, Err(Error::NotFound { .. })));
    assert!(durable.objects_on_disk().is_empty());
    durable.wait_until_staged(|sizes| sizes.is_empty()).await;
}

#[tokio::test]
async fn a_listing_groups_and_pages_its_keys() {
    let durable = Durable::start(FAST).await;
    let s3 = durable.s3().build().unwrap();
    for key in ["a", "d/1", "d/2/x", "d/2/y", "d/3 é.&", "e"] {
        s3.put(&Path::parse(key).unwrap(), "".into()).await.unwrap();
    }
    let mut options = PaginatedListOptions {
        delimiter: Some("/".into()),
        max_keys: Some(1),
        ..Default::default()
    };
    for (wanted, is_last) in [("d/1", false), ("d/2", false), ("d/3 é.&", true)] {
        let page = s3.list_paginated(Some("d/"), options.clone()).await.unwrap();
        let keys = page.result.objects.into_iter().map(|object| object.location);
        let found: Vec<_> = keys.chain(page.result.common_prefixes).map(String::from).collect();
        assert_eq!((found, page.page_token.is_none()), (vec![wanted.to_owned()], is_last));
        options.page_token = page.page_token;
    }
}

#[tokio::test]
async fn a_write_that_is_cut_off_is_never_visible_and_leaves_nothing() {
    // A signed payload's hash would give a short body away. An unsigned one has only its length.
    for is_unsigned in [false, true] {
        let durable = Durable::start(ByteRate(1_000_000)).await;
        let (s3, key) = (durable.s3().build().unwrap(), Path::from("key"));
        let writer = durable.s3().with_unsigned_payload(is_unsigned).build().unwrap();
        // Aborting the task would cut nothing off, since hyper goes on sending a buffer that it has
        // been given. Ending the writer's runtime closes its socket, as its death would.
        let process = tokio::runtime::Runtime::new().unwrap();
        process.spawn(async move { writer.put(&"key".into(), noise(60 << 20).into()).await });
        durable.wait_until_staged(|sizes| matches!(sizes, [size] if *size > 0)).await;
        assert!(matches!(s3.head(&key).await, Err(Error::NotFound { .. })));
        process.shutdown_background();
        durable.wait_until_staged(|sizes| sizes.is_empty()).await;
        assert!(matches!(s3.head(&key).await, Err(Error::NotFound { .. })));
        assert!(durable.objects_on_disk().is_empty());
    }
}

#[tokio::test]
async fn a_start_clears_what_a_crash_left_but_never_a_running_services_files() {
    let mut durable = Durable::start(FAST).await;
    let leftover = durable.config.dir.join("staging/leftover");
    std::fs::write(&leftover, "half").unwrap();
    durable.config.listen.set_port(0);
    assert!(Service::bind(&durable.config).await.is_err());
    assert!(leftover.exists());
    durable.restart().await;
    assert!(!leftover.exists());
}

#[tokio::test]
async fn writers_share_one_rate_and_so_do_readers() {
    let durable = Durable::start(ByteRate(2_000_000)).await;
    let s3 = durable.s3().build().unwrap();
    let keys = ["a", "b", "c", "d"].map(Path::from);
    let at_least = Duration::from_millis(900);
    let start = Instant::now();
    let puts = keys.iter().map(|key| s3.put(key, noise(500_000).into()));
    futures::future::try_join_all(puts).await.unwrap();
    assert!(start.elapsed() > at_least);
    let start = Instant::now();
    futures::future::try_join_all(keys.iter().map(|key| get(&s3, key))).await.unwrap();
    assert!(start.elapsed() > at_least);
}

//! Writing and reading checkpoints when nothing breaks.

use futures::TryStreamExt;
use regrow_core::{ByteRate, CHUNK_SIZE, ClusterId};
use regrow_durable::{Checkpoints, Compression, Target};

use crate::harness::*;

#[tokio::test]
async fn packed_files_of_every_size_come_back_after_a_restart() {
    let mut durable = Durable::start(FAST).await;
    let sizes = [0, 1, 5000, CHUNK_SIZE - 1, CHUNK_SIZE, CHUNK_SIZE + 1, 17 << 20, 0];
    let files: Vec<_> =
        sizes.iter().flat_map(|&size| [noise(size), text(size)]).map(file).collect();
    for (sequence, compression) in [(1, Compression::Never), (2, Compression::LinkIsShort)] {
        let written =
            durable.checkpoints().write(object(sequence), files.clone(), compression).await;
        durable.restart().await;
        let written = written.unwrap();
        assert_eq!(written.len(), files.len());
        for (at, file) in written.into_iter().zip(&files) {
            assert!(read(&durable.checkpoints(), at, file).await.unwrap() == file.bytes);
        }
    }
}

#[tokio::test]
async fn any_run_of_chunks_can_be_read_alone() {
    let durable = Durable::start(FAST).await;
    let checkpoints = durable.checkpoints();
    let mixed = file([text(2 * CHUNK_SIZE), noise(2 * CHUNK_SIZE), text(99)].concat().into());
    let files = vec![file(noise(10)), mixed.clone()];
    let at = checkpoints.write(object(1), files, Compression::LinkIsShort).await.unwrap()[1];
    assert!(at.length.0 < 3 * CHUNK_SIZE as u64, "the text was not compressed");
    let reader = checkpoints.open(at, mixed.digests.content()).await.unwrap();
    let chunks: Vec<_> = mixed.bytes.chunks(CHUNK_SIZE).collect();
    for start in 0..=5 {
        for end in start..=5 {
            let read: Vec<_> = reader.read_chunks(start..end).try_collect().await.unwrap();
            assert!(read == chunks[start as usize..end as usize]);
        }
    }
    assert!(reader.read_chunks(4..6).try_next().await.is_err());
}

#[tokio::test]
async fn a_slow_link_turns_compression_on() {
    let durable = Durable::start(ByteRate(1_000_000)).await;
    let checkpoints = durable.checkpoints();
    let files = vec![file(text(4 * CHUNK_SIZE))];
    let first = checkpoints.write(object(1), files.clone(), Compression::default()).await.unwrap();
    let second = checkpoints.write(object(2), files, Compression::default()).await.unwrap();
    assert!(second[0].length < first[0].length);
}

#[tokio::test]
async fn a_streamed_file_comes_back_however_it_was_split() {
    let durable = Durable::start(FAST).await;
    let checkpoints = durable.checkpoints();
    for (size, piece) in [(0, 1), (100, 7), (8 << 20, CHUNK_SIZE), (30 << 20, 1_000_003)] {
        let file = file(noise(size));
        let mut writer = checkpoints.stream(object(size as u64), Compression::LinkIsShort);
        for piece in file.bytes.chunks(piece) {
            writer.write(file.bytes.slice_ref(piece)).await.unwrap();
        }
        let (at, digests) = writer.finish(file.digests.content()).await.unwrap();
        assert_eq!(digests, *file.digests);
        assert!(read(&checkpoints, at, &file).await.unwrap() == file.bytes);
    }
}

#[tokio::test]
async fn an_object_is_never_rewritten() {
    let durable = Durable::start(FAST).await;
    let checkpoints = durable.checkpoints();
    let first = file(noise(10));
    let at = checkpoints.write(object(1), vec![first.clone()], Compression::Never).await.unwrap();
    for size in [20, 20 << 20] {
        let again = checkpoints.write(object(1), vec![file(noise(size))], Compression::Never);
        assert!(again.await.is_err());
    }
    assert_eq!(read(&checkpoints, at[0], &first).await.unwrap(), first.bytes);
}

#[tokio::test]
async fn a_cluster_lists_and_deletes_its_own_objects_only() {
    let durable = Durable::start(FAST).await;
    let target = Target::bundled(format!("http://{}/", durable.config.listen));
    let (ours, theirs) = (
        durable.checkpoints(),
        Checkpoints::connect(&target, &durable.token, None, ClusterId(77)).unwrap(),
    );
    for (checkpoints, sequence) in [(&ours, 1), (&ours, 2), (&ours, 5000), (&theirs, 1)] {
        checkpoints.write(object(sequence), vec![file(text(9))], Compression::Never).await.unwrap();
    }
    assert_eq!(ours.list().try_concat().await.unwrap(), [1, 2, 5000].map(object));
    ours.delete(&(0..2500).map(object).collect::<Vec<_>>()).await.unwrap();
    assert_eq!(ours.list().try_concat().await.unwrap(), [object(5000)]);
    assert_eq!(theirs.list().try_concat().await.unwrap(), [object(1)]);
}

#[tokio::test]
async fn a_listing_goes_on_past_its_first_page() {
    let mut durable = Durable::start(FAST).await;
    for sequence in 0..2100 {
        let name = format!("buckets/regrow/checkpoints%2F{CLUSTER}%2F{}", object(sequence));
        std::fs::write(durable.config.dir.join(name), "").unwrap();
    }
    durable.restart().await;
    let mut listed = durable.checkpoints().list().try_concat().await.unwrap();
    listed.sort();
    assert_eq!(listed, (0..2100).map(object).collect::<Vec<_>>());
}

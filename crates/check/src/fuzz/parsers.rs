//! Damaged wire messages and job files.

use std::path::Path;

use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use regrow_client::JobFile;
use regrow_proto::{
    admin::{AdminAnswer, AdminRequest},
    control::{Answer, Commands, Reports},
    data::{self, DataReply, DataRequest, Greeting},
};
use serde::{Serialize, de::DeserializeOwned};

use super::{
    arbitrary::{arbitrary, mutate},
    peers::Raw,
};

const JOB: &str = r#"
name = "job"
[recipes.shared]
command = ["sh", "-c", "cat {in} > {out0}", "{args}"]
env = { LC_ALL = "C" }
no_lineage = true
[[stages]]
name = "a"
recipe = "shared"
args = ["{task}"]
inputs = [{ prefix = "/raw/", map = "one-to-one" }, { files = ["/b/a"], map = "broadcast" }]
outputs = 8
keep = "until-job-ends"
heap = "4GiB"
[[stages]]
name = "b"
command = ["sort", "-o", "{out}", "{in}"]
bundle = ["."]
inputs = [{ stage = "a", map = "shuffle" }, { job = 7, stage = "b", map = "gather" }]
tasks = 8
output = "/b/sorted"
timeout = "1h 30m"
processes = 3
"#;
const VALUES: &[&str] = &[
    "0",
    "-1",
    "4294967296",
    "1e400",
    "\"\"",
    "[]",
    "[\"\"]",
    "{}",
    "[{}]",
    "\"/\"",
    "\"99999999999EiB\"",
    "\"18446744073709551615s 1000ms\"",
    "\"18446744073709551615s 1000000000ns\"",
    "\"\\u0000\"",
    "\"é\"",
];

pub(super) async fn wire(random: &mut SmallRng) {
    frame::<Greeting>(random).await;
    frame::<DataRequest>(random).await;
    frame::<regrow_core::Result<DataReply>>(random).await;
    // Control messages have the same encoding, inside gRPC's frames.
    frame::<regrow_core::Request>(random).await;
    frame::<Reports>(random).await;
    frame::<Commands>(random).await;
    frame::<AdminRequest>(random).await;
    frame::<AdminAnswer>(random).await;
    frame::<Answer>(random).await;
}

/// Whether it parsed. It is damaged before it gets its checksum, or it would never reach the parser.
async fn frame<T: Serialize + DeserializeOwned>(random: &mut SmallRng) -> bool {
    let mut body =
        postcard::to_stdvec(&arbitrary::<T>(random, 8)).expect("a message is plain data");
    mutate(random, &mut body);
    let mut frame = Vec::new();
    data::write_frame(&mut frame, &Raw(body)).await.expect("memory takes any frame");
    if random.random_ratio(1, 20) {
        frame[..size_of::<u32>()].copy_from_slice(&random.random::<u32>().to_be_bytes());
    }
    data::read_frame::<T>(&mut &frame[..], data::REPLY_BYTES_MAX).await.is_ok()
}

pub(super) fn job_file(random: &mut SmallRng) {
    let mut edit = |line: &str| match (line.split_once('='), random.random_range(0..30)) {
        (Some((key, _)), 0) => format!("{key}= {}\n", VALUES.choose(random).unwrap_or(&"")),
        (_, 1) => String::new(),
        _ => format!("{line}\n"),
    };
    let mut text: String = JOB.lines().map(&mut edit).collect();
    if let (true, Ok(table)) = (random.random(), text.parse::<toml::Table>()) {
        text = serde_json::to_string(&table).unwrap_or_default();
    }
    let mut bytes = text.into_bytes();
    if random.random() {
        mutate(random, &mut bytes);
    }
    let _ = JobFile::parse(&String::from_utf8_lossy(&bytes), Path::new("job"));
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn the_job_file_is_valid_before_it_is_damaged() {
        JobFile::parse(JOB, Path::new("job")).unwrap();
    }

    #[tokio::test]
    async fn damaged_frames_get_past_the_checksum_and_some_past_the_parser() {
        let (mut random, mut parsed) = (SmallRng::seed_from_u64(1), 0);
        for _ in 0..1000 {
            parsed += u32::from(frame::<DataRequest>(&mut random).await);
        }
        assert!((1..1000).contains(&parsed), "{parsed}");
    }
}

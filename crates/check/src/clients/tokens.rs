//! A client that creates and revokes tokens, and tries old and new ones on a bucket that they may read
//! and one that they may not.

use std::time::Duration;

use rand::{Rng, rngs::SmallRng};
use regrow_client::{Client, Result, Token};
use regrow_core::{FileInfo, FilePath, FileRef, Precondition, Right, Scope, TokenId};
use serde_json::json;
use tokio::time::sleep;

use super::{Load, Recorded};
use crate::history::{Answer, Call, Via};

const PROBES_PER_TOKEN: usize = 24;
const TOKENS_KEPT_MAX: usize = 1000;

/// A token with every right in `buckets`, and none elsewhere.
pub(super) async fn create(operator: &Client, buckets: &[&str]) -> Result<(Token, TokenId)> {
    let mut scope = Scope::default();
    for right in [Right::Read, Right::Write, Right::Run] {
        scope = scope.with(right, buckets.iter().copied());
    }
    let (token, info) = operator.create_token("check", scope, None).await?;
    Ok((token, info.id))
}

pub(super) async fn churn(load: &Load, operator: &Client, client: &Recorded, mut random: SmallRng) {
    // One name begins with the other, as a careless comparison would miss.
    let buckets = [format!("{}-open-not", load.bucket), format!("{}-open", load.bucket)];
    let files = [plant(operator, &buckets[0]).await, plant(operator, &buckets[1]).await];
    let mut tokens = Vec::new();
    loop {
        sleep(Duration::from_millis(100)).await;
        let Ok((token, id)) = create(operator, &[&buckets[1]]).await else { continue };
        if tokens.len() == TOKENS_KEPT_MAX {
            tokens.swap_remove(random.random_range(0..TOKENS_KEPT_MAX));
        }
        tokens.push((token, id));
        for probe in 0..PROBES_PER_TOKEN {
            if probe == PROBES_PER_TOKEN / 2 {
                let revoke = operator.revoke_token(id, false);
                let call = Call::Revoke { token: id };
                let _recorded = client.recorder().record(call, revoke, |_| Answer::Done).await;
            }
            let old = random.random_range(0..tokens.len());
            let (token, id) = &tokens[if random.random() { old } else { tokens.len() - 1 }];
            let is_in_scope = random.random_ratio(2, 3);
            let call = Call::Probe { token: *id, is_in_scope };
            try_to_read(client, call, token, &files[usize::from(is_in_scope)], &mut random).await;
            sleep(Duration::from_millis(150)).await;
        }
    }
}

/// Saves a file that stays.
async fn plant(operator: &Client, bucket: &str) -> (FilePath, FileInfo) {
    let path = format!("/{bucket}/file").parse().expect("the bucket's name is valid");
    loop {
        let _exists =
            operator.put_bytes_if(b"who may read this?", &path, Precondition::Absent).await;
        match operator.stat(&path).await {
            Ok(file) => return (path, file),
            Err(_) => sleep(Duration::from_millis(100)).await,
        }
    }
}

async fn try_to_read(
    client: &Recorded,
    call: Call,
    token: &Token,
    (path, file): &(FilePath, FileInfo),
    random: &mut SmallRng,
) {
    let bridge = client.bridge().filter(|_| random.random()).map(|it| it.with_token(token.clone()));
    let (native, is_by_id) = (client.unrecorded().with_token(token.clone()), random.random());
    let work = async {
        match &bridge {
            Some(bridge) => {
                let arguments = json!({"path": path.to_string(), "start": 0, "end": u64::MAX});
                bridge.begin("read", arguments, &[]).await?.1.finish().await.map(drop)
            }
            None if is_by_id => {
                let known = FileRef { id: file.id, content: file.content };
                native.reopen(path, known).map().await.map(drop)
            }
            None => native.read(path).await.map(drop),
        }
    };
    let via = bridge.as_ref().map_or(Via::Native, |bridge| bridge.via);
    let _recorded = client.recorder().record_via(via, call, work, |()| Answer::Done).await;
}

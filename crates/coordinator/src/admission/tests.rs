//! The fence, whose window is too narrow to hit with whole processes. Here the other coordinators
//! answer surveys but run no Raft, so nothing else can bring a term to the one that starts.

use openraft::{
    EntryPayload,
    raft::{AppendEntriesRequest, VoteRequest},
    storage::RaftLogStorageExt,
};
use regrow_core::{ByteRate, ClusterId, Settings};
use regrow_proto::Token;
use tempfile::TempDir;
use tokio::net::TcpListener;

use super::*;
use crate::{
    Config, Tuning,
    disk::Disk,
    types::{Entry, Member, node_id},
};

/// Coordinators that serve their peers, with the same log and with a vote for A in these terms.
async fn coordinators(dir: &TempDir, terms: [u64; 3]) -> Vec<Arc<Node>> {
    let (mut listeners, mut members) = (Vec::new(), Vec::new());
    for _ in terms {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        members.push((node_id(&address), Member { address, rack: String::new() }));
        listeners.push(listener);
    }
    let voters = vec![members.iter().map(|(id, _)| *id).collect()];
    let by_id = std::collections::BTreeMap::from_iter(members.clone());
    let payload = EntryPayload::Membership(openraft::Membership::new(voters, by_id).unwrap());
    let entry = Entry { log_id: LogId::new(1.into(), 0), payload };
    let (budget, worker_timeout) = (Duration::from_secs(1), Duration::from_secs(1));
    let settings = Settings { budget, budget_slots: 1, durable_rate: ByteRate(1), worker_timeout };
    let (charter, token) = (Charter { cluster: ClusterId(1), settings }, Token::generate());

    let mut nodes = Vec::new();
    for ((listener, term), (_, member)) in listeners.into_iter().zip(terms).zip(&members) {
        let dir = dir.path().join(&member.address);
        let config = serde_json::json!({ "name": "c", "dir": dir, "token_file": "unread" });
        let config: Config = serde_json::from_value(config).unwrap();
        let mut disk = Disk::open(&dir, &Tuning::default()).unwrap();
        disk.save_charter(charter.clone()).await.unwrap();
        disk.log.save_vote(&Vote::new(term, members[0].0)).await.unwrap();
        disk.log.blocking_append([entry.clone()]).await.unwrap();
        let node = Node::new(config, member.address.clone(), None, token.clone(), None, disk)
            .await
            .unwrap();
        nodes.push(node.clone());
        tokio::spawn(async move { crate::listen::run(&node, listener).await });
    }
    nodes
}

/// A and C as B knows them, and B, whose disk has gone back to term 3. It may have voted for C in
/// term 5, which only C knows of.
async fn after_a_rollback(dir: &TempDir) -> (u64, Arc<Node>, u64) {
    let nodes = coordinators(dir, [4, 3, 5]).await;
    let found = async {
        loop {
            if let Some(floor) = seek_floor(&nodes[1]).await {
                return floor;
            }
        }
    };
    let floor = tokio::time::timeout(Duration::from_secs(90), found).await.unwrap();
    stand_on(&nodes[1], floor).await.unwrap();
    (nodes[0].id(), nodes[1].clone(), nodes[2].id())
}

#[tokio::test]
async fn a_rolled_back_coordinator_follows_no_leader_that_it_may_have_deposed() {
    let dir = TempDir::new().unwrap();
    let (a, b, c) = after_a_rollback(&dir).await;
    let follows = async |term, leader| {
        let (vote, prev_log_id) = (Vote::new_committed(term, leader), b.last_entry());
        let request =
            AppendEntriesRequest { vote, prev_log_id, entries: vec![], leader_commit: None };
        b.raft.wait().await.append_entries(request).await.unwrap().is_ok()
    };
    assert!(!follows(4, a).await);
    assert!(follows(5, c).await);
}

#[tokio::test]
async fn a_rolled_back_coordinator_votes_in_no_term_that_it_may_have_voted_in() {
    let dir = TempDir::new().unwrap();
    let (a, b, c) = after_a_rollback(&dir).await;
    let elects = async |term, candidate| {
        let request = VoteRequest::new(Vote::new(term, candidate), b.last_entry());
        b.raft.wait().await.vote(request).await.unwrap().vote_granted
    };
    for (term, candidate) in [(4, a), (5, a), (5, c)] {
        assert!(!elects(term, candidate).await, "it voted in term {term}");
    }
    assert!(elects(6, a).await);
}

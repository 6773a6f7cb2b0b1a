//! Writes that go on through a fault, and the check that none that was acknowledged is lost.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::cluster::{Cluster, eventually, write};

/// Clients that write without pause to whoever answers, and note what was acknowledged.
pub(crate) struct Load {
    acknowledged: Arc<Mutex<Vec<String>>>,
    writers: JoinSet<()>,
}

impl Load {
    pub(crate) fn start(cluster: &Cluster) -> Self {
        let mut load = Self { acknowledged: Arc::default(), writers: JoinSet::new() };
        for writer in 0..2 * cluster.configs.len() {
            let mut client = cluster.client(writer / 2);
            let acknowledged = load.acknowledged.clone();
            load.writers.spawn(async move {
                for number in 0.. {
                    let name = format!("w{writer}-{number}");
                    if let Ok(answer) = client.call(write(&name, 0)).await {
                        answer.into_inner().unwrap();
                        acknowledged.lock().push(name);
                    }
                    tokio::time::sleep(Duration::from_millis(2)).await;
                }
            });
        }
        load
    }

    pub(crate) async fn goes_on(&self) {
        let goal = self.acknowledged.lock().len() + 50;
        eventually("writes", async || (self.acknowledged.lock().len() >= goal).then_some(())).await;
    }

    pub(crate) async fn assert_none_lost(mut self, cluster: &Cluster, among: &[usize]) {
        self.writers.abort_all();
        while let Some(Err(ended)) = self.writers.join_next().await {
            assert!(ended.is_cancelled(), "{ended}");
        }
        let names = std::mem::take(&mut *self.acknowledged.lock());
        for name in names {
            cluster.assert_has(among, &name).await;
        }
    }
}

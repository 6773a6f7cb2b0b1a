//! Writes a configuration with which Prometheus scrapes every node of a local cluster.

use std::fs;

use anyhow::{Context, Result};

use super::Cluster;

/// Beside the configuration, where Prometheus looks for files with relative paths.
const TOKEN_FILE: &str = "metrics-token";
const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");

pub(super) fn write_config(cluster: &Cluster) -> Result<()> {
    let https = if cluster.options().tls {
        "    scheme: https\n    tls_config: { ca_file: tls/ca.pem }\n"
    } else {
        ""
    };
    let mut config = format!(
        "# Written by each `regrow up`. Run: prometheus --config.file=THIS_FILE
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: regrow
    authorization: {{ credentials_file: {TOKEN_FILE} }}
{https}    static_configs:
"
    );
    for node in cluster.nodes() {
        let Some(http) = &node.http else { continue };
        let labels = format!("{{ instance: {} }}", node.name);
        config += &format!("      - {{ targets: ['{http}'], labels: {labels} }}\n");
    }
    let (dir, token) = (cluster.dir(), regrow_web::metrics_token(&cluster.token()?));
    let write = || {
        if !dir.join(TOKEN_FILE).exists() {
            token.write(&dir.join(TOKEN_FILE))?;
        }
        fs::write(dir.join("alerts.yml"), ALERTS)?;
        fs::write(dir.join("prometheus.yml"), config)
    };
    write().with_context(|| format!("cannot write Prometheus's files in {}", dir.display()))
}

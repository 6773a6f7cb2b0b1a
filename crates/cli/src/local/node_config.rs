//! Turns the plan into each node's own configuration file, and the clients'.

use anyhow::Result;
use regrow_durable::Target;

use super::{Node, Role, folder::Folder, plan::Plan};

const HEADER: &str = "# Written from cluster.toml each time this node starts. Edits are lost.\n";

pub(super) fn of_node(folder: &Folder, plan: &Plan, node: &Node) -> Result<String> {
    let (name, rack, options) = (node.name.clone(), node.rack.clone(), &plan.options);
    let (dir, token_file) = (folder.data(node), folder.token());
    let trace_file = options.trace.then(|| folder.trace(node));
    let tls = options.tls.then(|| folder.tls());
    let coordinators = plan.coordinators();
    let config = match node.role {
        Role::Coordinator => toml::to_string(&regrow_coordinator::Config {
            name,
            rack,
            listen: node.address.clone(),
            advertise: None,
            dir,
            token_file,
            tls,
            peers: coordinators,
            trace_file,
        }),
        Role::Worker => toml::to_string(&regrow_worker::Config {
            name,
            rack,
            listen: node.address.parse()?,
            advertise: None,
            dir,
            token_file,
            tls,
            coordinators,
            memory: options.memory,
            slots: options.slots,
            durable: storage(plan),
            runtime: options.runtime.clone(),
            trace_file,
        }),
        Role::Durable => toml::to_string(&regrow_durable::service::Config {
            name,
            listen: node.address.parse()?,
            dir,
            rate: options.durable_rate,
            token_file,
            tls,
        }),
        Role::Gateway => toml::to_string(&regrow_gateway::Config {
            name,
            listen: node.address.parse()?,
            dir,
            token_file,
            tls,
            coordinators,
            patience: regrow_gateway::Config::default_patience(),
            upload_timeout: regrow_gateway::Config::default_upload_timeout(),
        }),
    };
    let http = node.http.as_ref().map_or(String::new(), |http| format!("http = {http:?}\n"));
    Ok(format!("{HEADER}{http}{}", config?))
}

pub(super) fn of_clients(folder: &Folder, plan: &Plan) -> regrow_client::Config {
    regrow_client::Config {
        coordinators: plan.coordinators(),
        token_file: folder.token(),
        tls: plan.options.tls.then(|| folder.tls()),
        s3_endpoint: plan.s3_endpoint(),
        cluster_dir: Some(folder.0.clone()),
    }
}

pub(super) fn storage(plan: &Plan) -> Target {
    let scheme = regrow_proto::http::scheme(plan.options.tls);
    let bundled =
        || Target::bundled(format!("{scheme}://{}", plan.addresses(Role::Durable).concat()));
    plan.options.storage.clone().unwrap_or_else(bundled)
}

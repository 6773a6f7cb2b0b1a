//! Turns the plan into each node's own configuration file, and the clients'.

use anyhow::Result;
use toml::{Table, Value};

use super::{Node, Role, folder::Folder, plan::Plan};

const HEADER: &str = "# Written from cluster.toml each time this node starts. Edits are lost.\n";

pub(super) fn of_node(folder: &Folder, plan: &Plan, node: &Node) -> Result<String> {
    let options = &plan.options;
    let mut config = Table::new();
    let mut set = |key: &str, value: Value| config.insert(key.to_owned(), value);
    set("name", node.name.clone().into());
    set("listen", node.address.clone().into());
    set("dir", Value::try_from(folder.data(node))?);
    set("token_file", Value::try_from(folder.token())?);
    if node.role != Role::Durable {
        set("rack", node.rack.clone().into());
        if options.trace {
            set("trace_file", Value::try_from(folder.trace(node))?);
        }
    }
    match node.role {
        Role::Durable => set("rate", Value::try_from(options.durable_rate)?),
        Role::Coordinator => set("peers", plan.addresses(Role::Coordinator).into()),
        Role::Worker => {
            set("coordinators", plan.addresses(Role::Coordinator).into());
            set("memory", Value::try_from(options.memory)?);
            set("slots", options.slots.into());
            set("runtime", Value::try_from(&options.runtime)?);
            let endpoint = format!("http://{}", plan.addresses(Role::Durable).concat());
            match &options.storage {
                Some(storage) => set("durable", Value::try_from(storage)?),
                None => set("durable", toml::toml! { endpoint = endpoint }.into()),
            }
        }
    };
    Ok(format!("{HEADER}{config}"))
}

pub(super) fn of_clients(folder: &Folder, plan: &Plan) -> Result<Table> {
    let mut config = Table::new();
    config.insert("coordinators".into(), plan.addresses(Role::Coordinator).into());
    config.insert("token_file".into(), Value::try_from(folder.token())?);
    config.insert("cluster_dir".into(), Value::try_from(&folder.0)?);
    Ok(config)
}

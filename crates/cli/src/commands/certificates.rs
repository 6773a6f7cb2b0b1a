//! `certificates`: what each machine needs for the `tls` setting.

use std::path::PathBuf;

use anyhow::{Context, Result};
use regrow_proto::{
    Tls,
    tls::{Authority, CA_FILE, check_host},
};

use super::output;

#[derive(clap::Args, Debug)]
pub(crate) struct Certificates {
    /// The authority's folder. If it holds one already, that signs, so hosts can be added or renewed
    dir: PathBuf,
    /// A machine's name or IP address, as others call it. Commas join several for one machine
    #[arg(value_name = "HOST[,ALIAS...]", required = true, value_parser = hosts)]
    machines: Vec<String>,
}

fn hosts(list: &str) -> std::io::Result<String> {
    list.split(',').try_for_each(check_host).map(|()| list.to_owned())
}

impl Certificates {
    pub(crate) fn run(self) -> Result<()> {
        let authority = Authority::open_or_create(&self.dir)?;
        for machine in &self.machines {
            let hosts: Vec<_> = machine.split(',').collect();
            let folder = self.dir.join(hosts[0]);
            authority.issue(&hosts, &folder)?;
            let tls = Tls::of_node(Some(&folder))?.context("no certificate was written")?;
            tls.check_serves(&format!("{}:0", hosts[0]))
                .context("this command signs only for an authority that it made itself")?;
            output::print(format_args!("Wrote {}. Copy it to that machine.", folder.display()))?;
        }
        let ca_file = self.dir.join(CA_FILE);
        output::print(format_args!(
            "Clients need only {}. Keep ca-key.pem off the cluster's machines.",
            ca_file.display()
        ))
    }
}

//! Scoped tokens: what their holders can do through the command line, what a holder who speaks the
//! protocol itself cannot, and what each port does without a token.

mod hostile;
mod ports;

use std::process::Command;

use serde_json::{Value, json};

use crate::harness::{Ended, Site, eventually, finish, items, noise};

const SECRET: &str = "marker-secret\n";
const ENDLESS: &str = "[[stages]]\nname = 'spin'\ncommand = ['sh', '-c', 'sleep 600']\n\
                       no_lineage = true\noutput = '/own/never'\n";

/// Someone with a scoped token, and the client file that `token create` wrote for it.
struct Holder<'a> {
    site: &'a Site,
    name: &'a str,
    id: String,
}

impl<'a> Holder<'a> {
    #[track_caller]
    fn new(site: &'a Site, name: &'a str, rights: &str) -> Self {
        let created =
            site.json(&format!("token create {name} {rights} --client-config {name}.toml"));
        assert_eq!(
            created["s3"],
            json!({"access_key": created["id"], "secret_key": created["token"]})
        );
        Self { site, name, id: created["id"].as_str().unwrap().to_owned() }
    }

    fn command(&self, line: &str) -> Command {
        let mut command = self.site.command(line);
        command.env("REGROW_CONFIG", format!("{}.toml", self.name));
        command
    }

    fn regrow(&self, line: &str) -> Ended {
        finish(&mut self.command(line))
    }

    #[track_caller]
    fn json(&self, line: &str) -> Value {
        self.regrow(&format!("{line} --json")).succeeds().json()
    }

    #[track_caller]
    fn is_refused(&self, line: &str) {
        assert_eq!(self.regrow(line).fails(1, &["token"]).text(), "", "{line}");
    }

    fn submit(&self, job: &str, flags: &str) -> Ended {
        self.site.write("job.toml", job);
        self.regrow(&format!("submit job.toml {flags}"))
    }
}

fn copying(input: &str, output: &str) -> String {
    format!(
        "[[stages]]\nname = 'copy'\ncommand = ['sh', '-c', 'cat {{in}} > {{out}}']\n\
         inputs = [{{ {input}, map = 'gather' }}]\noutput = '{output}'\n"
    )
}

#[test]
fn a_token_reads_writes_and_runs_only_where_it_may() {
    let site = Site::up("--workers 2");
    for path in ["/raw/a", "/raw-2/secret", "/ref/a", "/vault/secret"] {
        site.put(path, if path.ends_with("secret") { SECRET } else { "b\na\n" });
    }
    let etl = Holder::new(&site, "etl", "--read raw,ref,own --write own,drop --run own,ref");
    site.write("large", noise(1, 3 << 20));

    etl.regrow("put large /own/large").succeeds();
    assert!(etl.regrow("cat /own/large").succeeds().stdout == noise(1, 3 << 20));
    etl.regrow("put large /drop/large").succeeds();
    etl.regrow("run --in /raw/a --out /own/sorted -- sort -o {out} {in}").succeeds();
    assert_eq!(etl.regrow("cat /own/sorted").succeeds().text(), "a\nb\n");
    let paths = |prefix| -> Vec<_> {
        items(&etl.json(&format!("ls {prefix}"))).iter().map(|it| it["path"].clone()).collect()
    };
    assert_eq!(paths("/"), ["/own/large", "/own/sorted", "/raw/a", "/ref/a"]);
    assert_eq!(paths("/raw"), ["/raw/a"]);

    for verb in ["cat", "stat", "lineage", "explain", "ls", "rm", "rm -r"] {
        etl.is_refused(&format!("{verb} /vault/secret"));
    }
    for line in [
        "cat /drop/large",
        "cat /vault/absent",
        "ls /.programs/",
        "rm /raw/a",
        "put large /raw/b",
        "run --out /drop/x -- touch {out}",
        "run --out /ref/x -- touch {out}",
        "drain worker-1",
        "members remove 127.0.0.1:1",
        "token create more --read vault",
        &format!("token revoke {}", etl.id),
    ] {
        etl.is_refused(line);
    }
    Holder::new(&site, "idle", "--read * --write *").is_refused("run --out /own/x -- touch {out}");

    assert_eq!(items(&etl.json("token ls")).len(), 1);
    let status = etl.json("status");
    assert!(status.to_string().contains("worker-1") && !status.to_string().contains("regrow-test"));
    etl.regrow("rm -r /own /drop").succeeds();
    assert_eq!(site.list("/"), ["/raw-2/secret", "/raw/a", "/ref/a", "/vault/secret"]);
}

#[test]
fn a_job_cannot_read_a_bucket_that_its_owner_cannot() {
    let site = Site::up("--workers 1 --slots 2");
    site.put("/own-2/secret", SECRET);
    site.put("/own/open", "open\n");
    let secret = "files = ['/own-2/secret']";
    let named = site.submit(&copying(secret, "/own-2/copy"));
    let shared = site.submit(&copying(secret, "/shared/copy"));
    let held = copying(secret, "").replace("output = ''", "keep = 'until-job-ends'");
    let unnamed = site.submit(&(held + &ENDLESS.replace("/own/", "/own-2/")));
    let thief = Holder::new(&site, "thief", "--read own,shared --write own --run own");

    for input in [
        secret.to_owned(),
        "files = ['/own/open', '/own-2/secret']".into(),
        "prefix = '/own-2/'".into(),
        "prefix = '/own'".into(),
        "prefix = '/'".into(),
        format!("job = {named}, stage = 'copy'"),
        format!("job = {unnamed}, stage = 'copy'"),
    ] {
        thief.submit(&copying(&input, "/own/loot"), "--wait").fails(1, &["no right to read"]);
    }
    thief.is_refused("run --in /own-2/secret --out /own/loot -- cp {in} {out}");
    assert_eq!(thief.json("job ls"), json!([]));
    for verb in ["watch", "cancel"] {
        thief.is_refused(&format!("job {verb} {unnamed}"));
    }

    // What the operator chose to put in a bucket that it may read is its to use, but not the rest.
    let input = format!("job = {shared}, stage = 'copy'");
    thief.submit(&copying(&input, "/own/fair"), "--wait").succeeds();
    assert_eq!(site.text("/own/fair/part-00000"), SECRET);
    assert_eq!(items(&thief.json("job ls")).len(), 1);
    let line = "lineage /shared/copy/part-00000";
    for hidden in ["own-2", "cat {in}"] {
        assert!(site.json(line).to_string().contains(hidden));
        assert!(!thief.json(line).to_string().contains(hidden));
    }
    assert_eq!(site.list("/own/"), ["/own/fair/part-00000", "/own/open"]);
}

#[test]
fn a_job_cannot_use_up_a_file_that_its_owner_may_only_read() {
    let site = Site::up("--workers 1 --slots 2");
    let made = "[[stages]]\nname = 'made'\ncommand = ['sh', '-c', 'echo once > {out}']\n\
                output = ['/shared/once']\nkeep = 'until-consumed'\n";
    let job = site.submit(&format!("{made}{ENDLESS}"));
    eventually("the file is saved", || !site.list("/shared/").is_empty());
    let reader = Holder::new(&site, "reader", "--read shared --write own --run own");

    let stage = format!("job = {job}, stage = 'made'");
    for input in ["files = ['/shared/once']", "prefix = '/shared/'", &stage] {
        let ended = reader.submit(&copying(input, "/own/copy"), "--wait");
        assert_eq!(site.list("/shared/"), ["/shared/once"], "{input}");
        ended.fails(1, &["until-consumed"]);
    }
    assert_eq!(reader.regrow("cat /shared/once").succeeds().text(), "once\n");

    let taker = Holder::new(&site, "taker", "--read shared --write own,shared --run own");
    taker.submit(&copying(&stage, "/own/copy"), "--wait").succeeds();
    assert!(site.list("/shared/").is_empty());
}

#[test]
fn each_token_has_its_own_recipe_names_and_may_share_a_program_that_it_has_too() {
    let site = Site::up("--workers 1");
    let rights = "--read own --write own --run own";
    let [one, other] = ["one", "other"].map(|name| Holder::new(&site, name, rights));
    let add = |word: &str| {
        site.write("say.sh", format!("echo {word} > $1"));
        "recipe add say -- sh say.sh {out}"
    };
    let job =
        |output: &str| format!("[[stages]]\nname = 's'\nrecipe = 'say'\noutput = ['{output}']");
    let operators = site.regrow(&format!("--json {}", add("operator"))).succeeds().json();

    for name in ["say", operators["id"].as_str().unwrap()] {
        one.regrow(&format!("recipe show {name}")).fails(1, &["no recipe"]);
    }
    one.submit(&job("/own/stolen"), "--wait").fails(1, &["no recipe"]);
    assert_eq!(one.json("recipe ls"), json!([]));

    one.regrow(add("one")).succeeds();
    other.regrow(add("one")).succeeds();
    other.regrow(add("other")).succeeds();
    site.submit_and_wait(&job("/own/operator")).succeeds();
    one.submit(&job("/own/one"), "--wait").succeeds();
    other.submit(&job("/own/other"), "--wait").succeeds();
    for word in ["operator", "one", "other"] {
        assert_eq!(site.text(&format!("/own/{word}")).trim(), word);
    }
    assert_eq!(items(&one.json("recipe ls")).len(), 1);
    assert_eq!(one.json("recipe show say")["names"], json!(["say"]));
}

#[test]
fn rights_revocations_and_expiries_outlive_the_leader_and_revoking_cancels_jobs() {
    let site = Site::up("--workers 1 --slots 3");
    site.put("/own/a", "a");
    let rights = "--read own --write own --run own";
    let [kept, leaked, retired] =
        ["kept", "leaked", "retired"].map(|name| Holder::new(&site, name, rights));
    let brief = Holder::new(&site, "brief", "--read own --expires-in 1s");
    let jobs = [&kept, &leaked, &retired]
        .map(|holder| holder.submit(&ENDLESS.replace("never", holder.name), "").succeeds().text());

    site.regrow(&format!("token revoke {}", leaked.id)).succeeds();
    site.regrow(&format!("token revoke {} --keep-jobs", retired.id)).succeeds();
    for line in ["cat /own/a", "status"] {
        leaked.regrow(line).fails(1, &["revoked"]);
    }
    eventually("the token expired", || brief.regrow("ls /").stderr.contains("expired"));
    site.cluster.kill(&[site.cluster.leader().unwrap().unwrap()]).unwrap();

    assert_eq!(kept.regrow("cat /own/a").succeeds().text(), "a");
    kept.is_refused("ls /other/");
    for (holder, why) in [(&leaked, "revoked"), (&retired, "revoked"), (&brief, "expired")] {
        holder.regrow("cat /own/a").fails(1, &[why]);
    }
    let states =
        |line| -> Vec<_> { items(&site.json(line)).iter().map(|it| it["state"].clone()).collect() };
    assert_eq!(states("token ls"), ["expired", "valid", "revoked", "revoked"]);
    let has_ended: Vec<_> = states("job ls").iter().map(|state| state == "cancelled").collect();
    assert_eq!(has_ended, [false, true, false]);
    kept.regrow(&format!("job cancel {}", jobs[0])).succeeds();
}

#[test]
fn a_holder_gets_past_a_paused_leader_and_reads_a_file_that_was_lost() {
    let site = Site::up("--workers 2");
    let etl = Holder::new(&site, "etl", "--read own --write own --run own");
    let made = "[[stages]]\nname = 'made'\ncommand = ['sh', '-c', 'seq 500000 > {out}']\n\
                output = ['/own/made']\nkeep = 'until-job-ends'\n";
    etl.submit(&format!("{made}{ENDLESS}"), "").succeeds();
    eventually("the file is saved", || etl.regrow("stat /own/made").code == Some(0));
    let expected = (1..=500_000).flat_map(|line| format!("{line}\n").into_bytes());
    let expected = Vec::from_iter(expected);
    assert!(site.read("/own/made") == expected);
    assert!(!site.is_durable("/own/made"));

    site.cluster.restart(&site.workers()).unwrap();
    let leader = [site.cluster.leader().unwrap().unwrap()];
    site.cluster.pause(&leader).unwrap();

    assert!(etl.regrow("cat /own/made").succeeds().stdout == expected);
    site.cluster.resume(&leader).unwrap();
}

#[test]
fn with_tls_a_holders_files_work_wherever_they_are_moved_and_hold_no_key() {
    let site = Site::up("--workers 1 --tls");
    site.json("token create away --read own --write own --client-config made/away.toml");
    std::fs::rename(site.path("made"), site.path("moved")).unwrap();
    let authority = std::fs::read_to_string(site.path("moved/away.pem")).unwrap();
    assert!(!authority.contains("PRIVATE KEY"));

    let away = Holder { site: &site, name: "moved/away", id: String::new() };
    away.regrow("put moved/away.pem /own/file").succeeds();
    assert_eq!(away.regrow("cat /own/file").succeeds().text(), authority);
    away.is_refused("put moved/away.pem /other/file");
}

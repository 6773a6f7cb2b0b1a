//! Bad input gets a clear error, saves nothing partial, and harms nothing else.

use std::{
    fs,
    io::{Read, Write},
    net::{Shutdown, TcpStream},
    os::unix::net::UnixStream,
};

use regrow::local::Role;
use regrow_client::{Client, ErrorKind, Token};
use regrow_core::{FileRef, Peer};
use regrow_proto::{
    WIRE_VERSION,
    data::{self, DataReply, DataRequest, Greeting},
};

use crate::harness::{PATIENCE, Site, block_on, finish, items, noise};

fn assert_nothing_saved_or_harmed(site: &Site) {
    assert_eq!(site.list("/"), [""; 0]);
    site.assert_unharmed();
}

fn stage(name: &str, more: &str) -> String {
    format!("[[stages]]\nname = '{name}'\ncommand = ['touch', '{{out}}']\n{more}\n")
}

fn reading(stage: &str, map: &str) -> String {
    format!("inputs = [{{ stage = '{stage}', map = '{map}' }}]")
}

#[test]
fn a_malformed_or_cyclic_job_is_refused_whole() {
    let site = Site::up("");
    let good = stage("good", "tasks = 3\noutput = '/b/good'");
    let cycle = stage("hen", &reading("egg", "gather")) + &stage("egg", &reading("hen", "gather"));
    let cases: [(String, &[&str]); 13] = [
        ("[[stages".to_owned(), &["job.toml", "line"]),
        (stage("x", "colour = 'red'"), &["colour"]),
        (stage("x", &reading("good", "sideways")), &["sideways", "shuffle"]),
        (cycle, &["cycle"]),
        (stage("ouroboros", &reading("ouroboros", "gather")), &["ouroboros"]),
        (stage("x", &reading("ghost", "gather")), &["ghost"]),
        (stage("good", ""), &["good"]),
        (stage("none", "tasks = 0"), &["none"]),
        (stage("vast", "tasks = 4294967295\noutputs = 4294967295"), &["vast"]),
        (stage("odd", &format!("tasks = 2\n{}", reading("good", "one-to-one"))), &["odd"]),
        (stage("x", "output = ['/b/good/part-00001']"), &["/b/good"]),
        (stage("x", "inputs = [{ job = 987654, stage = 'y', map = 'gather' }]"), &["987654"]),
        ("[[stages]]\nname = 'x'\nrecipe = 'unheard-of'".to_owned(), &["unheard-of"]),
    ];
    for (bad, words) in cases {
        site.submit_and_wait(&format!("{good}{bad}")).fails(1, words);
    }
    site.regrow("submit absent.toml").fails(1, &["absent.toml"]);
    assert_eq!(items(&site.json("job ls")).len(), 0);
    assert_nothing_saved_or_harmed(&site);
}

#[test]
fn a_missing_input_or_program_is_named() {
    let site = Site::up("");
    site.regrow("run --in /b/absent --out /b/out -- cp {in} {out}").fails(1, &["/b/absent"]);
    site.regrow("run --out /b/out -- ./absent {out}").fails(1, &["absent"]);
    site.regrow("run --out /b/out -- no-such-program {out}").fails(1, &["no-such-program"]);
    site.regrow("put absent /b/out").fails(1, &["absent"]);
    let job = stage("x", "output = '/b/x'\ninputs = [{ prefix = '/b/void/', map = 'gather' }]");
    site.submit_and_wait(&job).fails(1, &["/b/void/"]);
    site.regrow("get /b/absent copy").fails(1, &["/b/absent"]);
    assert!(!site.path("copy").exists());
    assert_nothing_saved_or_harmed(&site);
}

#[test]
fn a_duration_past_all_clocks_is_bad_usage() {
    let user = crate::harness::User::new();
    for time in ["18446744073709551615s1000ms", "18446744073709551615s", "9999999999years"] {
        for line in [format!("--patience {time} ls /"), format!("up --budget {time} --workers 0")] {
            user.regrow(&line).fails(2, &["is not a duration"]);
        }
    }
}

#[test]
fn a_path_that_exists_keeps_its_bytes() {
    let site = Site::up("");
    site.put("/b/taken", "first");
    site.write("second", "second");
    site.regrow("put second /b/taken").fails(1, &["/b/taken", "exists"]);
    site.run("--out /b/free --out /b/taken", "touch {out}").fails(1, &["/b/taken", "exists"]);
    site.run("--out /b/twice --out /b/twice", "touch {out}").fails(1, &["/b/twice"]);
    assert_eq!(site.list("/"), ["/b/taken"]);
    assert_eq!(site.text("/b/taken"), "first");
    site.assert_unharmed();
}

#[test]
fn a_path_cannot_escape_its_bucket() {
    let site = Site::up("");
    site.write("file", "bytes");
    for path in ["/a/../b/c", "/../etc/passwd", "a/b", "/bucket", "/a//b", "/.hidden/x"] {
        site.regrow(&format!("put file {path}")).fails(2, &["/bucket/key"]);
        site.run(&format!("--out {path}"), "touch {out}").fails(2, &["/bucket/key"]);
    }
    site.submit_and_wait(&stage("x", "output = '/a/../b'")).fails(1, &["/a/../b"]);
    site.run("--out /.programs/x", "touch {out}").fails(1, &["/.programs/x"]);
    assert_nothing_saved_or_harmed(&site);
}

#[test]
fn an_output_too_big_for_any_worker_fails_its_task() {
    let site = Site::up("--workers 2 --memory 64MiB");
    site.run("--out /b/big", "head -c 200M /dev/zero > {out}").fails(1, &["memory"]);
    site.run("--out /b/endless", "cat /dev/zero > {out}").fails(1, &["memory"]);
    site.run("--out /b/sparse", "truncate -s 1T {out}").fails(1, &["memory"]);
    assert_nothing_saved_or_harmed(&site);
}

#[test]
fn a_program_that_crashes_hangs_or_writes_nothing_saves_nothing() {
    let site = Site::up("");
    site.run("--out /b/out", "echo half > {out}; exit 7").fails(1, &["code 7"]);
    site.run("--out /b/out", "echo half > {out}; kill -SEGV $$").fails(1, &["signal 11"]);
    site.run("--out /b/out --timeout 1s", "echo half > {out}; while :; do :; done")
        .fails(1, &["time limit"]);
    site.run("--out /b/out", "true").fails(1, &["output"]);
    site.run("--out /b/one --out /b/two", "echo only one > {out0}").fails(1, &["output"]);
    for trick in ["ln -s /etc/passwd {out}", "mkdir {out}", "mkfifo {out}"] {
        site.run("--out /b/out", &format!("rm -f {{out}}; {trick}")).fails(1, &[]);
    }
    assert_nothing_saved_or_harmed(&site);
}

fn client(site: &Site) -> Client {
    site.cluster.client().unwrap()
}

fn workers(site: &Site) -> Vec<Peer> {
    let status = block_on(client(site).status()).unwrap();
    status.workers.iter().map(|worker| Peer::clone(&worker.info.peer)).collect()
}

#[test]
fn more_recipes_than_a_message_holds_are_all_listed() {
    let site = Site::up("--workers 1");
    block_on(async {
        let client = client(&site);
        for number in 0..70 {
            let command = vec!["echo".to_owned(), number.to_string(), "x".repeat(1_000_000)];
            let recipe = regrow_core::Recipe { command, ..Default::default() };
            client.add_recipe(&format!("r{number}"), recipe).await.unwrap();
        }
    });
    assert_eq!(items(&site.json("recipe ls")).len(), 70);
}

#[test]
fn garbage_on_every_port_and_socket_harms_nothing() {
    let site = Site::up("");
    let http2 = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    let garbage = [
        Vec::new(),
        noise(1, 3),
        noise(2, 100_000),
        vec![0; 4096],
        vec![0xff; 4096],
        [vec![0, 0, 0, 64], noise(3, 64)].concat(),
        [http2, noise(4, 4096)].concat(),
        b"PUT /regrow/x HTTP/1.1\r\nContent-Length: 99999999999999\r\n\r\nx".to_vec(),
    ];
    // A node may hang up at any point, so what is written need not arrive.
    let mut left_open: Vec<Box<dyn Write>> = Vec::new();
    for bytes in &garbage {
        for node in items(&site.json("status")["nodes"]) {
            let connect = || TcpStream::connect(node["address"].as_str().unwrap()).unwrap();
            let mut closed = connect();
            let _ = closed.write_all(bytes).and_then(|()| closed.shutdown(Shutdown::Both));
            left_open.push(Box::new(connect()));
            let _ = left_open.last_mut().unwrap().write_all(bytes);
        }
        for worker in workers(&site) {
            left_open.push(Box::new(UnixStream::connect(&worker.socket).unwrap()));
            let _ = left_open.last_mut().unwrap().write_all(bytes);
        }
    }
    assert_nothing_saved_or_harmed(&site);
}

#[test]
fn coordinators_refuse_a_wrong_or_missing_token() {
    let site = Site::up("--workers 1");
    site.put("/b/secret", "secret");
    site.write("wrong", Token::generate().expose());
    for (token, why) in
        [("wrong", "token is missing or wrong"), ("absent", "cannot read the token")]
    {
        let coordinators = site.cluster.coordinators();
        site.write(
            "other.toml",
            format!("coordinators = {coordinators:?}\ntoken_file = '{token}'"),
        );
        for line in ["status", "ls /", "cat /b/secret", "run --out /b/x -- touch {out}"] {
            let ended = finish(site.command(line).env("REGROW_CONFIG", "other.toml"));
            assert_eq!(ended.fails(1, &[why]).text(), "");
        }
    }
    assert_eq!(site.list("/"), ["/b/secret"]);
}

#[test]
fn coordinators_and_workers_refuse_another_wire_version_and_say_so() {
    let site = Site::up("--workers 1");
    let (token, version) = (site.cluster.token().unwrap(), WIRE_VERSION + 1);
    let worker = workers(&site).remove(0).address;
    let refusals = block_on(async {
        let endpoint = format!("http://{}", site.cluster.coordinators()[0]);
        let channel = tonic::transport::Endpoint::from_shared(endpoint).unwrap().connect_lazy();
        let mut call = tonic::Request::new(());
        call.metadata_mut().insert("regrow-token", token.expose().parse().unwrap());
        call.metadata_mut().insert("regrow-version", version.into());
        let (mut client, codec) =
            (tonic::client::Grpc::new(channel), regrow_proto::codec::Postcard::<_, ()>::default());
        client.ready().await.unwrap();
        let answer = client.unary(call, "/regrow.Coordinator/Call".parse().unwrap(), codec).await;

        let mut stream = tokio::net::TcpStream::connect(&worker).await.unwrap();
        data::write_frame(&mut stream, &Greeting { version, token }).await.unwrap();
        let reply = data::read_frame::<regrow_core::Result<DataReply>>(&mut stream, 1 << 20).await;
        [answer.unwrap_err().message().to_owned(), reply.unwrap().unwrap_err().message]
    });
    for refusal in refusals {
        assert!(refusal.contains(&format!("wire version {WIRE_VERSION}")), "{refusal}");
    }
}

#[test]
fn workers_and_durable_storage_refuse_a_wrong_or_missing_token() {
    let site = Site::up("--workers 1");
    site.run("--out /b/secret", "printf secret > {out}").succeeds();
    let info = block_on(client(&site).stat(&"/b/secret".parse().unwrap())).unwrap();
    let file = FileRef { id: info.id, content: info.content };
    let address = workers(&site).remove(0).address;
    let read_with = |token| {
        block_on(async {
            let mut stream = tokio::net::TcpStream::connect(&address).await.unwrap();
            data::write_frame(&mut stream, &Greeting { version: WIRE_VERSION, token })
                .await
                .unwrap();
            let read =
                DataRequest::Read { file, chunks: 0..1, with_digests: true, checkpoint: None };
            let _ = data::write_frame(&mut stream, &read).await;
            data::read_frame::<regrow_core::Result<DataReply>>(&mut stream, 1 << 20).await.unwrap()
        })
    };
    assert!(read_with(site.cluster.token().unwrap()).is_ok());
    assert_eq!(read_with(Token::generate()).unwrap_err().kind, ErrorKind::Unauthorized);

    let mut storage = TcpStream::connect(&site.cluster.role(Role::Durable)[0].address).unwrap();
    storage.set_read_timeout(Some(PATIENCE)).unwrap();
    storage.write_all(b"GET /regrow?list-type=2 HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n").unwrap();
    let mut answer = [0; 12];
    storage.read_exact(&mut answer).unwrap();
    assert_eq!(&answer, b"HTTP/1.1 403");

    let token = fs::read_to_string(site.path("cluster/token")).unwrap();
    for node in site.cluster.nodes() {
        assert!(!fs::read_to_string(site.cluster.log_file(node)).unwrap().contains(token.trim()));
    }
}

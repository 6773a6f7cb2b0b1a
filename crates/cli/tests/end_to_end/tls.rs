//! TLS as one setting: on every port, under faults, and with certificates made elsewhere.

use std::{
    collections::HashSet,
    fs,
    io::{Read, Write},
    net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream},
};

use regrow::local::{Node, Role};
use regrow_client::{Client, data::Connections};
use regrow_core::FileRef;

use crate::{
    failures::fail_in_the_middle_of_a_job,
    harness::{Ended, PATIENCE, Running, Site, User, block_on, eventually, finish, noise},
};

const CA: &str = "cluster/tls/ca.pem";
/// The start of a handshake record whose rest never comes.
const HALF_A_HELLO: &[u8] = &[22, 3, 1, 2, 0, 1];

/// Every TCP port that the node's process listens on, whatever its configuration says.
fn ports(site: &Site, node: &Node) -> Vec<SocketAddr> {
    const LISTENING: &str = "0A";
    let pid = site.cluster.pid(node).unwrap();
    let own: HashSet<_> = fs::read_dir(format!("/proc/{pid}/fd"))
        .unwrap()
        .filter_map(|entry| fs::read_link(entry.ok()?.path()).ok())
        .map(|target| target.display().to_string())
        .collect();
    let read = |table| fs::read_to_string(format!("/proc/{pid}/net/{table}")).unwrap_or_default();
    let sockets = read("tcp") + &read("tcp6");
    let port = |line: &str| {
        let columns: Vec<_> = line.split_whitespace().collect();
        let is_own = columns[3] == LISTENING && own.contains(&format!("socket:[{}]", columns[9]));
        let port = u16::from_str_radix(columns[1].rsplit(':').next()?, 16).ok()?;
        is_own.then_some((Ipv4Addr::LOCALHOST, port).into())
    };
    let ports: Vec<_> = sockets.lines().filter_map(port).collect();
    assert!(!ports.is_empty(), "{} listens on no port", node.name);
    ports
}

fn all_ports(site: &Site) -> Vec<SocketAddr> {
    site.cluster.nodes().iter().flat_map(|node| ports(site, node)).collect()
}

fn openssl(user: &User, line: &str) -> Ended {
    finish(user.program("openssl").args(line.split_whitespace()))
}

/// OpenSSL's own handshake, as strict as it can be.
fn handshake(user: &User, port: SocketAddr, ca_file: &str) -> Ended {
    let strict = format!("-verify_return_error -x509_strict -verify_ip {}", port.ip());
    openssl(user, &format!("s_client -connect {port} -CAfile {ca_file} {strict}"))
}

fn send(port: SocketAddr, bytes: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(port).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.write_all(bytes).unwrap();
    socket
}

/// Runs `line` as a client of `site` whose configuration ends with `setting`.
fn as_client_with(site: &Site, setting: &str, line: &str) -> Ended {
    let coordinators = site.cluster.coordinators();
    let config = format!("coordinators = {coordinators:?}\ntoken_file = 'cluster/token'\n");
    site.write("other.toml", config + setting);
    finish(site.command(line).env("REGROW_CONFIG", "other.toml"))
}

#[test]
fn every_port_of_every_node_does_a_verified_handshake_and_refuses_plain_text() {
    let site = Site::up("--tls --workers 2");
    site.regrow("certificates other 127.0.0.1").succeeds();
    for port in all_ports(&site) {
        assert!(handshake(&site, port, CA).succeeds().text().contains("Verification: OK"));
        handshake(&site, port, "other/ca.pem").fails(1, &["certificate verify failed"]);

        let mut answer = String::new();
        let request = b"GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n";
        send(port, request).read_to_string(&mut answer).unwrap();
        assert!(answer.starts_with("HTTP/1.1 400") && answer.contains("only TLS"), "{answer}");
    }
    site.assert_unharmed();
}

#[test]
fn a_client_whose_setting_does_not_match_gets_nothing_and_is_told_what_to_do() {
    let site = Site::up("--tls --workers 1");
    site.run("--out /b/secret", "printf secret > {out}").succeeds();
    site.regrow("certificates other 127.0.0.1").succeeds();
    assert_eq!(as_client_with(&site, &format!("tls = '{CA}'"), "cat /b/secret").text(), "secret");
    for (setting, advice) in [
        ("", "speaks only TLS; set `tls`"),
        ("tls = 'other'", "certificate is refused"),
        ("tls = 'absent'", "cannot use"),
    ] {
        for line in ["status", "cat /b/secret"] {
            assert_eq!(as_client_with(&site, setting, line).fails(1, &[advice]).text(), "");
        }
    }

    // The certificate does not name 0.0.0.0, by which Linux reaches the same port.
    let mut addresses = site.cluster.coordinators();
    addresses.insert(0, addresses[0].replace("127.0.0.1", "0.0.0.0"));
    let client = Client::new(addresses, site.cluster.token().unwrap(), site.cluster.tls().unwrap());
    block_on(client.status()).expect("one bad certificate must not hide the other coordinators");

    let refusal = block_on(async {
        let client = site.cluster.client().unwrap();
        let info = client.stat(&"/b/secret".parse().unwrap()).await.unwrap();
        let read = regrow_client::data::Read::whole(FileRef { id: info.id, content: info.content });
        let worker = client.status().await.unwrap().workers.remove(0).info.peer;
        let plain = Connections::new(site.cluster.token().unwrap(), None);
        plain.read(&worker, read).await.err().unwrap()
    });
    assert!(refusal.message.contains("speaks only TLS"), "{refusal}");
}

#[test]
fn status_shows_the_cluster_and_says_why_when_one_coordinators_certificate_is_refused() {
    let site = Site::up("--tls --workers 1");
    // The certificate does not name 0.0.0.0, by which Linux reaches the same port.
    let mut coordinators = site.cluster.coordinators();
    coordinators[0] = coordinators[0].replace("127.0.0.1", "0.0.0.0");
    let access = format!("token_file = 'cluster/token'\ntls = '{CA}'");
    site.write("other.toml", format!("coordinators = {coordinators:?}\n{access}"));
    let status = finish(site.command("status").env("REGROW_CONFIG", "other.toml"));
    let text = status.succeeds().text();
    for expected in ["worker-0", "DOWN (unusable)", "certificate is refused"] {
        assert!(text.contains(expected), "{text}");
    }
}

#[test]
fn tls_never_falls_back_to_plain_text() {
    let site = Site::up("--workers 1");
    site.regrow("certificates pki 127.0.0.1").succeeds();
    as_client_with(&site, "tls = 'pki'", "ls /").fails(1, &["does not speak TLS"]);
    site.regrow("up --dir cluster --detach --tls").fails(2, &["created without --tls"]);
    let outside = "up --dir second --detach --tls --durable-endpoint http://127.0.0.1:9";
    site.regrow(outside).fails(2, &["https://"]);
}

#[test]
fn stalled_handshakes_hold_up_nobody_and_are_hung_up_on() {
    let site = Site::up("--tls --workers 1");
    let ports = all_ports(&site);
    let starts = || [&[][..], HALF_A_HELLO].repeat(15);
    let stall = |&port| starts().into_iter().map(move |start| send(port, start));
    let stalled: Vec<_> = ports.iter().flat_map(stall).collect();
    // Each port answers a newcomer while it still holds one who came just before.
    for &port in &ports {
        let earlier = send(port, HALF_A_HELLO);
        handshake(&site, port, CA).succeeds();
        earlier.set_nonblocking(true).unwrap();
        assert_eq!(earlier.peek(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
    }
    site.assert_unharmed();
    for mut socket in stalled {
        socket.read_to_end(&mut Vec::new()).unwrap();
    }
}

#[test]
fn a_job_that_loses_a_rack_and_its_leader_ends_with_the_right_bytes_over_tls() {
    let site = Site::up("--tls --workers 6 --racks 3");
    fail_in_the_middle_of_a_job(&site, || {
        let leader = site.cluster.leader().unwrap().unwrap();
        site.cluster.kill(&site.cluster.rack(&leader.rack)).unwrap();
        // It will have to catch up from nothing.
        fs::remove_dir_all(site.cluster.data_dir(&leader)).unwrap();
    });
    site.up_again();
    site.regrow("check --verify").succeeds();
}

#[test]
fn large_files_pass_through_memory_and_durable_storage_over_tls() {
    let site = Site::up("--tls --workers 2");
    let bytes = noise(1, (40 << 20) + 12_345);
    site.put("/b/large", &bytes);
    site.regrow("run --in /b/large --out /b/copy -- cp {in} {out}").succeeds();
    let read_remotely = |path: &str| {
        let client: Client = site.cluster.client().unwrap().remote();
        block_on(async { client.read(&path.parse().unwrap()).await.unwrap() })
    };
    assert!(read_remotely("/b/copy") == bytes);

    site.cluster.kill(&site.cluster.role(Role::Worker)).unwrap();
    site.up_again();
    assert!(read_remotely("/b/large") == bytes && read_remotely("/b/copy") == bytes);
}

/// As a company's might be: RSA, an intermediate authority, and a key in the older format.
fn make_certificates_with_openssl(user: &User, host: &str) {
    let node = format!("-addext subjectAltName=IP:{host} -addext basicConstraints=CA:FALSE");
    user.write("own/.keep", "");
    for line in [
        "req -x509 -newkey rsa:2048 -nodes -subj /CN=root -keyout root.key -out own/ca.pem",
        "req -x509 -newkey rsa:2048 -nodes -subj /CN=middle -keyout middle.key -out middle.pem \
         -CA own/ca.pem -CAkey root.key",
        "genrsa -traditional -out own/key.pem 2048",
        &format!(
            "req -x509 -key own/key.pem -subj /CN=node -out node.pem {node} \
             -CA middle.pem -CAkey middle.key"
        ),
    ] {
        openssl(user, line).succeeds();
    }
    let chain = ["node.pem", "middle.pem"].map(|file| fs::read(user.path(file)).unwrap());
    user.write("own/cert.pem", chain.concat());
}

#[test]
fn roles_started_by_hand_use_an_operators_certificates_and_storage_with_a_public_one() {
    // Nothing else binds or connects from this address, so its free ports stay free.
    const HOST: &str = "127.0.77.9";
    let listeners = [(); 2].map(|()| TcpListener::bind((HOST, 0)).unwrap());
    let [coordinator, storage] = listeners.map(|it| it.local_addr().unwrap());
    let user = User::new();
    make_certificates_with_openssl(&user, HOST);
    user.regrow("token token").succeeds();
    user.regrow("token secret").succeeds();
    // The second signs with the authority that the first made.
    user.regrow("certificates public elsewhere.example").succeeds();
    user.regrow(&format!("certificates public {HOST},s3.example")).succeeds();

    let role = |line: &str| {
        let mut command = user.command(line);
        // This is how the system comes to trust `public`. The cluster's own ca.pem does not.
        command.env("SSL_CERT_FILE", "public/ca.pem");
        command
    };
    let _storage = Running::start(role(&format!(
        "durable --dir s3 --token-file secret --listen {storage} --tls public/{HOST}"
    )));
    let _coordinator = Running::start(role(&format!(
        "coordinator --name c --dir c --token-file token --listen {coordinator} --tls own"
    )));
    let worker = format!(
        "worker --name w --dir w --token-file token --tls own --coordinators {coordinator} \
         --memory 128MiB --durable https://{storage} --durable-secret-key-file secret"
    );
    user.regrow(&format!("{worker} --listen 127.0.0.1:0")).fails(1, &["would refuse own/cert.pem"]);
    let _worker = Running::start(role(&format!("{worker} --listen {HOST}:0")));
    let init = format!("init --coordinators {coordinator} --token-file token --budget-slots 1");
    user.regrow(&format!("{init} --tls own --client-config client.toml")).succeeds();

    let regrow = |line: &str| finish(user.command(line).env("REGROW_CONFIG", "client.toml"));
    eventually("the worker has joined", || regrow("status").text().contains("worker"));
    user.write("words", "b\na\n");
    regrow("put words /b/words").succeeds();
    regrow("run --in /b/words --out /b/sorted -- sort -o {out} {in}").succeeds();
    assert_eq!(regrow("cat /b/sorted").succeeds().text(), "a\nb\n");
}

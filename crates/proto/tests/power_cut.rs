//! A host that forgets a connection without a word, as one does that loses power.

use std::{env, io, os::fd::AsRawFd, process::Command, time::Duration};

use regrow_proto::tls::Stream;
use tokio::{io::AsyncReadExt, net::TcpListener, time::timeout};

const IS_INSIDE: &str = "REGROW_TEST_HAS_OWN_NETWORK";

#[tokio::test]
async fn a_caller_that_waits_learns_that_its_connection_was_forgotten() {
    // Only the owner of a network may make a socket vanish.
    if env::var_os(IS_INSIDE).is_none() {
        let script = r#"PATH=$PATH:/usr/sbin:/sbin ip link set lo up && exec "$0""#;
        let mut inside = Command::new("unshare");
        inside.args(["-rn", "sh", "-c", script]).arg(env::current_exe().unwrap());
        return assert!(inside.env(IS_INSIDE, "yes").status().unwrap().success());
    }
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let mut caller = Stream::connect(&address, None).await.unwrap();
    let (callee, _) = listener.accept().await.unwrap();

    let (socket, on) = (callee.as_raw_fd(), 1_i32);
    // SAFETY: `on` is the 4 bytes that the option takes. A socket under repair closes in silence.
    let set = unsafe {
        libc::setsockopt(socket, libc::IPPROTO_TCP, libc::TCP_REPAIR, (&raw const on).cast(), 4)
    };
    assert_eq!(set, 0, "{}", io::Error::last_os_error());
    drop(callee);

    let heard = timeout(Duration::from_secs(60), caller.read_u8()).await.expect("it still waits");
    assert_eq!(heard.unwrap_err().kind(), io::ErrorKind::ConnectionReset);
}

//! A holder who does not use the client as intended, and has learned every id and digest.

use std::{sync::Arc, time::Duration};

use regrow_client::{Client, Config, ErrorKind, Program, RunOptions, Token};
use regrow_core::{
    Access, BundleFile, Checkpoint, Content, ContentHash, FileId, FilePath, Located, Peer,
    Precondition, Recipe, RecipeRef, Request, RequestToken, Response, Result, Right, Scope, Source,
    StorageMark, TokenId, UploadTicket,
};
use regrow_proto::{
    WIRE_VERSION,
    data::{DataReply, DataRequest, Greeting, read_frame, write_frame},
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpStream, UnixStream},
    time::{Instant, sleep},
};

use super::SECRET;
use crate::harness::{PATIENCE, Site};

pub(super) struct Scene {
    pub(super) operator: Client,
    pub(super) thief: Client,
    pub(super) token: Token,
    id: TokenId,
    pub(super) secret: Source,
    pub(super) worker: Arc<Peer>,
    pub(super) site: Site,
}

impl Scene {
    /// The thief may do anything in `own`, and nothing in `vault`.
    pub(super) async fn new() -> Self {
        let site = tokio::task::spawn_blocking(|| Site::up("--workers 1")).await.unwrap();
        let config = Config::read(&site.cluster.client_config_file()).unwrap();
        let operator = Client::from_config(&config).unwrap();
        let (token, info) = operator.create_token("thief", own(), None).await.unwrap();
        operator.put_bytes(SECRET.as_bytes(), &path("/vault/secret")).await.unwrap();
        let Located { source: secret, relay } = locate(&operator, "/vault/secret").await;
        let (thief, worker) = (operator.with_token(token.clone()), relay.unwrap());
        Self { operator, thief, token, id: info.id, secret, worker, site }
    }

    /// What the worker's port and its socket each reply to `request`.
    pub(super) async fn ask_worker(
        &self,
        token: &Token,
        request: DataRequest,
    ) -> [Result<DataReply>; 2] {
        let mut port = greet(TcpStream::connect(&self.worker.address).await.unwrap(), token).await;
        let mut socket =
            greet(UnixStream::connect(&self.worker.socket).await.unwrap(), token).await;
        [exchange(&mut port, &request).await, exchange(&mut socket, &request).await]
    }
}

fn own() -> Scope {
    [Right::Read, Right::Write, Right::Run]
        .into_iter()
        .fold(Scope::default(), |scope, right| scope.with(right, ["own"]))
}

fn path(text: &str) -> FilePath {
    text.parse().unwrap()
}

#[track_caller]
pub(super) fn assert_refused<T: std::fmt::Debug>(answer: Result<T>) {
    let error = answer.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unauthorized, "{error}");
}

async fn greet<S: AsyncWrite + Unpin>(mut stream: S, token: &Token) -> S {
    let greeting = Greeting { version: WIRE_VERSION, token: token.clone() };
    write_frame(&mut stream, &greeting).await.unwrap();
    stream
}

async fn exchange(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    request: &DataRequest,
) -> Result<DataReply> {
    write_frame(stream, request).await.unwrap();
    read_frame(stream, 1 << 20).await.unwrap()
}

async fn locate(client: &Client, at: &str) -> Located {
    match client.call(Request::Open { path: path(at), wait: PATIENCE }).await.unwrap() {
        Response::Located(located) => located,
        other => panic!("{other:?}"),
    }
}

async fn begin(client: &Client, path: &FilePath) -> Result<UploadTicket> {
    let (path, host, only_if) = (path.clone(), String::new(), Precondition::Always);
    match client.call(Request::BeginUpload { path, size: None, host, only_if }).await? {
        Response::Upload(ticket) => Ok(ticket),
        other => panic!("{other:?}"),
    }
}

async fn send(
    client: &Client,
    ticket: &UploadTicket,
    bytes: &str,
) -> Result<(Content, Checkpoint)> {
    let mut upload = client.connections().upload(ticket, true).await?;
    upload.write(bytes.as_bytes()).await?;
    upload.finish().await
}

async fn commit(
    client: &Client,
    path: &FilePath,
    (content, checkpoint): (Content, Checkpoint),
) -> Result<Response> {
    let (token, path, only_if) = (RequestToken(rand::random()), path.clone(), Precondition::Always);
    client.ask(&Request::CommitUpload { token, path, content, checkpoint, only_if }).await?
}

pub(super) fn reading(source: &Source, checkpoint: Option<Checkpoint>) -> DataRequest {
    DataRequest::Read { file: source.file, chunks: 0..0, with_digests: true, checkpoint }
}

#[tokio::test]
async fn knowing_a_files_id_digest_and_checkpoint_does_not_open_it() {
    let scene = Scene::new().await;
    let Scene { operator, thief, token, secret, worker, .. } = &scene;
    // With the same bytes, so that only the check can tell the two checkpoints apart.
    thief.put_bytes(SECRET.as_bytes(), &path("/own/decoy")).await.unwrap();
    let decoy = locate(thief, "/own/decoy").await.source;
    for reply in scene.ask_worker(token, reading(&decoy, decoy.checkpoint)).await {
        reply.unwrap();
    }

    for request in [
        reading(secret, None),
        reading(secret, secret.checkpoint),
        reading(&decoy, secret.checkpoint),
        DataRequest::Map(secret.file),
        DataRequest::ReadToForward { file: decoy.file, fetcher: worker.clone() },
    ] {
        scene.ask_worker(token, request).await.into_iter().for_each(assert_refused);
    }
    let (file, mark) = (secret.file, StorageMark(1));
    for request in [
        Request::Locate { file: file.id, failed: Vec::new(), wait: Duration::ZERO },
        Request::RemovePrefix { token: RequestToken(1), prefix: "/own".into(), limit: 9 },
        Request::ListCheckpoints { after: None },
        Request::ListObjects { after: None },
        Request::CountRecords { after: None },
        Request::ShowStorage,
        Request::ClaimStorage { mark, replaces: None },
        Request::RaiseBudget { budget: std::time::Duration::MAX },
        Request::Clear {
            holder: scene.id,
            access: Access::Read { file: decoy.file, checkpoint: None },
        },
    ] {
        assert_refused(thief.call(request).await);
    }
    assert_eq!(operator.read(&path("/vault/secret")).await.unwrap(), SECRET);
}

#[tokio::test]
async fn a_listing_by_folder_or_of_buckets_shows_no_other_bucket_not_even_in_its_cursor() {
    let Scene { operator, thief, site: _site, .. } = Scene::new().await;
    for at in ["/above/secret", "/own/a/b", "/own/c", "/own-2/secret"] {
        operator.put_bytes(b"x", &path(at)).await.unwrap();
    }
    for (prefix, delimiter, expected) in [
        ("/", "/", &["/own/"][..]),
        ("/ow", "/", &["/own/"]),
        ("", "", &["/own/a/b", "/own/c"]),
        ("/own/", "/", &["/own/a/", "/own/c"]),
    ] {
        let (mut keys, mut after) = (Vec::new(), None);
        loop {
            let (prefix, delimiter) = (prefix.into(), delimiter.into());
            let answer = thief.call(Request::Browse { prefix, delimiter, after, limit: 1 }).await;
            let Ok(Response::Listing(page)) = answer else { panic!("{answer:?}") };
            keys.extend(page.items.iter().map(|listed| listed.key().to_owned()));
            after = page.next;
            let Some(cursor) = &after else { break };
            assert!(cursor.starts_with("/own/"), "{cursor}");
        }
        assert_eq!(keys, expected);
    }
    let answer = thief.call(Request::ListBuckets { after: None }).await;
    let Ok(Response::Buckets(page)) = answer else { panic!("{answer:?}") };
    assert_eq!(Vec::from_iter(page.items.iter().map(|it| it.name.as_str())), ["own"]);
    let (token, bucket) = (RequestToken(1), || "vault".parse().unwrap());
    for request in [
        Request::Browse { prefix: "/".into(), delimiter: "t".into(), after: None, limit: 9 },
        Request::Browse { prefix: "/vault/".into(), delimiter: "/".into(), after: None, limit: 9 },
        Request::MarkFolder { token, folder: path("/vault/x"), is_marked: true },
        Request::ShowBucket { bucket: bucket() },
        Request::SetBucket { token, bucket: bucket(), allows_overwrite: Some(true) },
        Request::RemoveBucket { token, bucket: bucket() },
    ] {
        assert_refused(thief.call(request).await);
    }
}

#[tokio::test]
async fn only_the_bytes_that_were_sent_with_ones_own_ticket_can_be_committed() {
    let Scene { operator, thief, secret, site: _site, .. } = Scene::new().await;
    let (loot, theirs) = (path("/own/loot"), path("/vault/next"));
    let their_ticket = begin(&operator, &theirs).await.unwrap();
    assert_refused(send(&thief, &their_ticket, "forged").await);
    let their_upload = send(&operator, &their_ticket, SECRET).await.unwrap();
    assert_refused(commit(&thief, &loot, their_upload).await);

    let ticket = begin(&thief, &loot).await.unwrap();
    let (content, checkpoint) = (secret.file.content, secret.checkpoint.unwrap());
    commit(&thief, &loot, (content, checkpoint)).await.unwrap_err();
    let unsent = Checkpoint { object: ticket.object, ..checkpoint };
    assert_refused(commit(&thief, &loot, (content, unsent)).await);
    let over_secret = UploadTicket { object: checkpoint.object, ..ticket.clone() };
    send(&thief, &over_secret, "forged").await.unwrap_err();
    let as_other_file = UploadTicket { file: FileId { task: 1, ..ticket.file }, ..ticket.clone() };
    assert_refused(send(&thief, &as_other_file, "forged").await);

    let sent = send(&thief, &ticket, "honest").await.unwrap();
    assert_refused(send(&thief, &ticket, "rewritten").await);
    assert_refused(commit(&thief, &loot, (content, sent.1)).await);
    assert_refused(commit(&thief, &loot, (sent.0, Checkpoint { offset: 1, ..sent.1 })).await);
    assert_refused(commit(&thief, &path("/vault/planted"), sent).await);
    commit(&thief, &loot, sent).await.unwrap();
    commit(&operator, &theirs, their_upload).await.unwrap();
    assert_eq!(thief.read(&loot).await.unwrap(), "honest");
    assert_eq!(operator.read(&theirs).await.unwrap(), SECRET);
}

#[tokio::test]
async fn a_program_file_can_be_neither_poisoned_nor_taken_by_its_hash() {
    let Scene { operator, thief, site, .. } = Scene::new().await;
    site.write("private.sh", "echo marker-secret > $1");
    let program = Program { base: site.path(""), ..Program::new(["sh", "private.sh", "{out}"]) };
    let hash = operator.upload_program(&program).await.unwrap().bundle["private.sh"].hash;
    let (stored, future) = (FilePath::of_program(hash), ContentHash::of(b"to come"));

    for at in [&stored, &FilePath::of_program(future)] {
        let ticket = begin(&thief, at).await.unwrap();
        assert_eq!(send(&thief, &ticket, "poison").await.unwrap_err().kind, ErrorKind::Invalid);
    }
    assert_refused(begin(&thief, &FilePath::of_runtime(future)).await);
    assert_refused(begin(&thief, &path("/.programs/other")).await);
    assert_refused(thief.read(&stored).await);
    assert_refused(thief.remove(&stored).await);
    let recipe = Recipe {
        command: ["cp", "/program/x", "{out}"].map(Into::into).into(),
        bundle: [("x".into(), BundleFile { hash, executable: false })].into(),
        ..Recipe::default()
    };
    assert_refused(thief.add_recipe("steal", recipe.clone()).await);
    let (outputs, options) = ([path("/own/loot")], RunOptions::default());
    let run = || thief.run_recipe(&[], &outputs, RecipeRef::Inline(recipe.clone()), &options);
    assert_refused(run().await.map_err(|failure| failure.error));

    thief.upload_program(&program).await.unwrap();
    run().await.unwrap();
}

#[tokio::test]
async fn a_remembered_answer_goes_only_to_whoever_asked_first() {
    let Scene { operator, thief, id, site: _site, .. } = Scene::new().await;
    let (other, _) = operator.create_token("other", own(), None).await.unwrap();
    let token = RequestToken(7);
    for (client, word) in [(&operator, "one"), (&thief, "two"), (&thief.with_token(other), "three")]
    {
        let add = |word: &str| {
            let recipe = Recipe { command: vec![word.into()], ..Recipe::default() };
            client.call(Request::AddRecipe { token, name: "name".into(), recipe })
        };
        for answer in [add(word).await, add("a retry").await] {
            let Ok(Response::Recipe(added)) = answer else { panic!("{answer:?}") };
            assert_eq!(added.recipe.command, [word]);
        }
    }

    operator.revoke_token(id, true).await.unwrap();
    let (token, name, scope) = (RequestToken(8), "again".into(), own());
    let again = operator.call(Request::CreateToken { token, id, name, scope, life: None }).await;
    assert_eq!(again.unwrap_err().kind, ErrorKind::Exists);
}

#[tokio::test]
async fn a_revocation_reaches_an_open_connection_and_a_worker_that_has_no_leader() {
    let scene = Scene::new().await;
    let Scene { operator, thief, token, worker, site, .. } = &scene;
    let (other, _) = operator.create_token("other", own(), None).await.unwrap();
    thief.put_bytes(b"mine", &path("/own/file")).await.unwrap();
    let read = reading(&locate(thief, "/own/file").await.source, None);
    let late = path("/own/late");
    let sent = send(thief, &begin(thief, &late).await.unwrap(), "late").await.unwrap();
    let mut stream = greet(TcpStream::connect(&worker.address).await.unwrap(), token).await;
    let mut others = greet(TcpStream::connect(&worker.address).await.unwrap(), &other).await;
    exchange(&mut stream, &read).await.unwrap();
    exchange(&mut others, &read).await.unwrap();

    operator.revoke_token(scene.id, true).await.unwrap();
    let bound = Instant::now() + Duration::from_secs(5);
    assert_refused(commit(thief, &late, sent).await);
    sleep(bound - Instant::now()).await;
    assert_refused(exchange(&mut stream, &read).await);

    site.cluster.kill(&site.cluster.role(regrow::local::Role::Coordinator)).unwrap();
    assert!(exchange(&mut others, &read).await.unwrap_err().is_retryable());
}

#[tokio::test]
async fn what_the_dashboard_asks_shows_nothing_of_another_owners_job() {
    let Scene { operator, thief, site, .. } = Scene::new().await;
    let made = "[[stages]]\nname = 'made'\ncommand = ['cp', '{in}', '{out}']\n\
                inputs = [{ prefix = '/vault/', map = 'gather' }]\n\
                output = ['/vault/made']\nkeep = 'until-job-ends'\n";
    let after = "inputs = [{ stage = 'made', map = 'gather' }]";
    let job = site.submit(&format!("{made}{}{after}", super::ENDLESS)).parse().unwrap();
    crate::harness::eventually("it is saved", || site.regrow("stat /vault/made").code == Some(0));

    let shown =
        async |client: &Client| format!("{:?}", client.call(Request::Activity).await.unwrap());
    assert!(shown(&operator).await.contains("/vault/made"));
    assert!(!shown(&thief).await.contains("made"));
    assert_refused(thief.call(Request::JobStages { job }).await);
}

#[tokio::test]
async fn a_token_that_may_only_write_cannot_test_guesses_at_a_files_bytes() {
    let Scene { operator, secret, site: _site, .. } = &Scene::new().await;
    let scope = Scope::default().with(Right::Write, ["vault"]);
    let writer = operator.with_token(operator.create_token("w", scope, None).await.unwrap().0);
    let wrong = operator.put_bytes(b"a guess", &path("/vault/guess")).await.unwrap();

    let mut answers = Vec::new();
    for digest in [wrong.content.digest, secret.file.content.digest] {
        let only_if = Precondition::Matches(digest);
        answers.push(writer.put_bytes_if(b"", &path("/vault/secret"), only_if).await.unwrap_err());
    }
    assert_eq!(answers[0], answers[1]);
    assert_eq!(answers[0].kind, ErrorKind::Unauthorized);

    // Nor with a condition that first appears at the commit.
    let (token, path) = (RequestToken(rand::random()), path("/vault/later"));
    let ticket = begin(&writer, &path).await.unwrap();
    let (content, checkpoint) = send(&writer, &ticket, "").await.unwrap();
    operator.put_bytes(SECRET.as_bytes(), &path).await.unwrap();
    let only_if = Precondition::Matches(secret.file.content.digest);
    let commit = Request::CommitUpload { token, path, content, checkpoint, only_if };
    assert_refused(writer.ask(&commit).await.unwrap());
}

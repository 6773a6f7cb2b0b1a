//! Generates the gRPC stubs of the service that coordinators offer each other.

use tonic_build::manual::{Builder, Method, MethodBuilder, Service};

fn method(name: &str, route: &str, input: &str, output: &str) -> MethodBuilder {
    let method = Method::builder().name(name).route_name(route);
    let method = method.input_type(format!("super::{input}"));
    method.output_type(format!("super::{output}")).codec_path("regrow_proto::codec::Postcard")
}

fn main() {
    let snapshot = method("snapshot", "Snapshot", "SnapshotPiece", "SnapshotAnswer");
    let service = Service::builder()
        .name("Peer")
        .package("regrow")
        .method(method("append", "Append", "AppendCall", "AppendAnswer").build())
        .method(method("vote", "Vote", "VoteCall", "VoteAnswer").build())
        .method(method("pre_vote", "PreVote", "VoteCall", "VoteAnswer").build())
        .method(method("transfer", "Transfer", "TransferCall", "TransferAnswer").build())
        .method(snapshot.client_streaming().build())
        .method(method("survey", "Survey", "SurveyCall", "Standing").build())
        .method(method("vouch", "Vouch", "VouchCall", "LogId").build())
        .method(method("enlist", "Enlist", "Charter", "Done").build())
        .method(method("force", "Force", "ForceCall", "Done").build());
    Builder::new().compile(&[service.build()]);
}

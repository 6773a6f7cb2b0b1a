//! Generates the gRPC stubs of the control service. Its messages are the core's own types.

use tonic_build::manual::{Builder, Method, MethodBuilder, Service};

fn method(name: &str, route: &str, input: &str, output: &str) -> MethodBuilder {
    let method = Method::builder().name(name).route_name(route);
    method.input_type(input).output_type(output).codec_path("crate::codec::Postcard")
}

fn main() {
    let call = method("call", "Call", "regrow_core::Request", "crate::control::Answer");
    let session =
        method("session", "Session", "crate::control::Reports", "crate::control::Commands");
    let admin = method("admin", "Admin", "crate::admin::AdminRequest", "crate::admin::AdminAnswer");
    let service = Service::builder()
        .name("Coordinator")
        .package("regrow")
        .method(call.build())
        .method(session.client_streaming().server_streaming().build())
        .method(admin.build());
    Builder::new().compile(&[service.build()]);
}

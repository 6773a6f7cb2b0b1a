//! The page's files, which are part of the binary. They hold no data, so they need no token.

use axum::{Router, http::header, routing::get};

macro_rules! embedded {
    ($($name:literal),* $(,)?) => {
        &[$(($name, include_str!(concat!("../static/", $name)))),*]
    };
}

const FILES: &[(&str, &str)] = embedded![
    "dom.js",
    "file.js",
    "files.js",
    "format.js",
    "frame.css",
    "graph.css",
    "graph.js",
    "history.js",
    "icon.svg",
    "index.html",
    "job.js",
    "jobs.js",
    "layout.js",
    "main.js",
    "nodes.js",
    "overview.js",
    "parts.css",
    "pulse.js",
    "racks.js",
    "route.js",
    "session.js",
    "stages.js",
    "widgets.js",
];

pub(crate) fn routes() -> Router {
    FILES.iter().fold(Router::new(), |routes, &(name, text)| {
        let path = if name == "index.html" { "/".to_owned() } else { format!("/static/{name}") };
        routes.route(&path, get(([(header::CONTENT_TYPE, content_type(name))], text)))
    })
}

fn content_type(name: &str) -> &'static str {
    match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    }
}

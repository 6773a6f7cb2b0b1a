//! `dashboard`, which prints a link that signs in, and the dashboard's place in a coordinator.

use anyhow::Result;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use regrow_client::{Client, Config, Token};
use regrow_core::ErrorKind;
use regrow_proto::Tls;
use regrow_web::HttpPort;
use serde_json::json;

use super::{DESCRIBE_PATIENCE, output::Format};

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'.');

/// It needs no leader, since the dashboard is one way to see why there is none.
pub(crate) async fn print_link(format: Format) -> Result<()> {
    let config = Config::discover()?;
    let client = Client::from_config(&config)?;
    let answers = client.coordinators().describe_all(DESCRIBE_PATIENCE).await;
    let (up, silent): (Vec<_>, Vec<_>) =
        answers.into_iter().map(|it| it.1).partition(Result::is_ok);
    if up.is_empty()
        && let Some(Err(error)) = silent.into_iter().next()
    {
        return Err(error.into());
    }
    let ports = up.into_iter().flatten().filter_map(|status| status.http);
    let urls: Vec<_> = ports.map(|http| url(&http, config.tls.is_some())).collect();
    let first = urls.first().ok_or_else(|| {
        ErrorKind::Failed.because("no coordinator that is up has an HTTP port; give one --http")
    })?;
    // A browser sends a fragment nowhere, so the token stays out of every log on the way.
    let link =
        format!("{first}#/?token={}", utf8_percent_encode(config.token()?.expose(), ESCAPED));
    format.print(json!({ "link": link, "urls": urls }), &link)
}

/// The dashboard's address, on a coordinator whose HTTP port is `http`.
pub(crate) fn url(http: &str, has_tls: bool) -> String {
    format!("{}://{http}/", regrow_proto::http::scheme(has_tls))
}

/// Adds the dashboard to a coordinator's HTTP port, if it has one.
pub(crate) fn serve_on(http: HttpPort, config: &regrow_coordinator::Config) -> Result<HttpPort> {
    let own = config.advertise.as_ref().unwrap_or(&config.listen);
    if http.advertised(own).is_none() {
        return Ok(http);
    }
    let others = config.peers.iter().filter(|peer| *peer != own);
    let addresses = std::iter::once(own).chain(others).cloned().collect();
    let (token, tls) = (Token::read(&config.token_file)?, Tls::of_node(config.tls.as_deref())?);
    Ok(http.merge(regrow_dashboard::router(Client::new(addresses, token.clone(), tls), token)?))
}

//! The HTTP client of a bucket. It is not `object_store`'s own, which cannot be kept from following
//! redirects, and would hand us another request's answer.

use std::error::Error;
use std::time::Duration;

use object_store::{ClientConfigKey as Key, ClientOptions};
use reqwest::{Certificate, Client, NoProxy, Proxy, redirect};

use crate::backend::SILENCE;

const CONNECTING: Duration = Duration::from_secs(5);

pub fn is_on(options: &ClientOptions, key: Key) -> bool {
    means_yes(&options.get_config_value(&key).unwrap_or_default())
}

pub fn means_yes(value: &str) -> bool {
    ["1", "true", "on", "yes", "y"].contains(&&*value.to_lowercase())
}

/// `trusted` is PEM.
pub fn client(options: &ClientOptions, trusted: &[u8]) -> Result<Client, Box<dyn Error>> {
    let setting = |key| options.get_config_value(&key);
    // A limit on a whole read would have all the reads of a thin link begin again without end.
    let mut client = Client::builder()
        .redirect(redirect::Policy::none())
        .user_agent(setting(Key::UserAgent).unwrap_or("batonfs".into()))
        .connect_timeout(CONNECTING)
        .read_timeout(SILENCE)
        .http1_only()
        .https_only(!is_on(options, Key::AllowHttp))
        .tls_danger_accept_invalid_certs(is_on(options, Key::AllowInvalidCertificates));
    if let Some(url) = setting(Key::ProxyUrl) {
        let excluded = setting(Key::ProxyExcludes).and_then(|it| NoProxy::from_string(&it));
        client = client.proxy(Proxy::all(url)?.no_proxy(excluded));
    }
    let of_proxy = setting(Key::ProxyCaCertificate).unwrap_or_default();
    let trusted = Certificate::from_pem_bundle(&[trusted, of_proxy.as_bytes()].join(&b'\n'))?;
    let client = match is_on(options, Key::NoSystemCertificates) {
        true => client.tls_certs_only(trusted),
        false => client.tls_certs_merge(trusted),
    };
    Ok(client.build()?)
}

use std::path::PathBuf;

use crate::target::Target;

/// Time a workload, and check every answer
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton bench night --cluster /tmp/farm --clients 500")]
#[command(mut_arg("cluster", |cluster| cluster.global(true)))]
#[command(mut_arg("credential", |credential| credential.global(true)))]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    bench: baton_bench::Args,
}

pub async fn run(Args { target, bench }: Args) -> anyhow::Result<()> {
    let cluster = match &target.cluster {
        Some(cluster) => Some(baton_bench::Cluster {
            dialer: target.connect().await?,
            directory: Some(PathBuf::from(&cluster.text)).filter(|path| path.is_dir()),
        }),
        None => None,
    };
    baton_bench::run(bench, cluster).await
}

use baton_net::admin::Order;

use crate::target::Target;

/// Let the servers move busy directories by themselves, or stop them. Pins and drains still hold
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton balancer off")]
pub struct Args {
    switch: Switch,
    #[command(flatten)]
    target: Target,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Switch {
    On,
    Off,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let on = args.switch == Switch::On;
    args.target.connect().await?.order(Order::Balancer(on)).await?;
    println!("The balancer is {}.", if on { "on" } else { "off" });
    Ok(())
}

use baton_net::admin::Order;

use crate::target::Target;

/// Let the servers move busy directories by themselves, or stop them. Pins and drains still hold
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton balancer off")]
pub struct Args {
    switch: Switch,
    /// Requests a second that make a server busy [default: 5000, or as before]
    #[arg(long, value_name = "RATE")]
    busy_above: Option<u32>,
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
    let dialer = args.target.connect().await?;
    if let Some(rate) = args.busy_above {
        dialer.order(Order::BusyAbove(rate)).await?;
    }
    dialer.order(Order::Balancer(on)).await?;
    say!("The balancer is {}.", if on { "on" } else { "off" });
    Ok(())
}

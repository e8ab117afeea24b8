# Mounting takes root, so run these as root.

BATON := target/release/baton
# Where `make run` keeps its cluster.
DIR ?= run

.PHONY: run stop build deb test lint compare

run: ## Build, and start three servers and two mounts under ./run
	scripts/setup run
	$(MAKE) build
	$(BATON) up $(DIR) --tls

stop: ## Stop that cluster, and keep its data
	$(BATON) down $(DIR)

compare: ## Time the render night on batonfs, CephFS and the local disk (about 8 minutes)
	scripts/setup
	$(MAKE) build
	scripts/compare

build:
	cargo build --locked --release --bin baton

deb: build ## Build a Debian package under target/debian
	packaging/build-deb $(BATON) target/debian

lint:
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets -- -D warnings

test: ## Install what is missing, and run every check
	scripts/setup
	$(MAKE) lint build
	scripts/check-black-box --self-test
	cargo test --locked --workspace --no-run
	BATON_BINARY=$(abspath $(BATON)) \
		timeout --kill-after 30s 60m cargo test --locked --workspace --no-fail-fast \
		--config 'target."cfg(unix)".runner = "$(abspath scripts/run-tests)"'
	BATON=$(abspath $(BATON)) LIMIT=15m testing/cases/play
	BATON_BINARY=$(abspath $(BATON)) LIMIT=15m scripts/test-kernels short

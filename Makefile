# Mounting takes root, so run these as root.

BATON := target/release/baton
# Where `make run` keeps its cluster.
DIR ?= run
# Cargo has its own idea of how many jobs to run.
unexport MAKEFLAGS MFLAGS
# From 16 cores on, the groups of .config/nextest.toml run side by side, and only their own limits count.
TEST_THREADS ?= $(shell n=$$(nproc); echo $$((n < 16 ? n : 4 * n)))

.PHONY: help run stop build deb test test-long test-programs test-tools lint compare

run: ## Build, and start three servers and two mounts under ./run
	scripts/setup run
	$(MAKE) build
	$(BATON) up $(DIR) --tls

help:
	@sed -n 's/^\([a-z-]*\):.* ## /make \1\n    /p' Makefile

stop: ## Stop that cluster, and keep its data
	$(BATON) down $(DIR)

compare: ## Time the render night on batonfs, MooseFS, JuiceFS and the local disk (about 8 minutes)
	scripts/setup
	scripts/setup peers
	$(MAKE) build
	scripts/compare

build:
	cargo build --locked --release --bin baton

deb: build ## Build a Debian package under target/debian
	packaging/build-deb $(BATON) target/debian

# With a folder of its own, clippy need not wait for the other builds.
lint:
	cargo fmt --all --check
	scripts/lint
	scripts/check-links
	cargo clippy --locked --workspace --all-targets --target-dir target/lint -- -D warnings

# Some tests need the switches of a debug build. nextest cannot run the examples in comments.
test-programs:
	cargo build --locked --workspace --bins --tests --examples
	cargo test --locked --workspace --doc

# The builds need none of them, so they are installed meanwhile.
test-tools:
	scripts/setup
	$(MAKE) --no-print-directory lint

test: ## Install what is missing, and run every test. ONLY=WORD runs those with that in their name
	scripts/setup run
	$(MAKE) --no-print-directory --jobs 3 --output-sync test-tools build test-programs
	BATON_BINARY=$(abspath $(BATON)) cargo nextest run --locked --workspace --test-threads $(TEST_THREADS) $(ONLY)

test-long: test ## Also the large tests, the fuzzers, the campaigns, the whole suites under other kernels, and both checks of the promises (many hours)
	status=0; \
	BATON_BINARY=$(abspath $(BATON)) cargo nextest run --locked --workspace --run-ignored only --test-threads 1 \
	  --filterset 'package(baton-testing)' || status=1; \
	for target in wire requests log page; do scripts/fuzz $$target 600 || status=1; done; \
	scripts/campaign || status=1; \
	scripts/model || status=1; \
	BATON_BINARY=$(abspath $(BATON)) scripts/test-kernels || status=1; \
	scripts/check-promises $$(mktemp -d)/check || status=1; \
	scripts/check-healing --rados || status=1; \
	exit $$status

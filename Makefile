# Every target does its own set-up, inside the checkout: .venv for Python, .tools for etcd.
PYTHON ?= python3
ENGINES ?= llamacpp sglang vllm
BIN := .venv/bin
DEMO := $(BIN)/stoker bench scenarios/smoke.toml --set run.warmup_s=10 --set run.measure_s=15 --out out/demo

.PHONY: demo test lint test-real etcd proto

demo: .venv/.stoker  ## A small Quillhaven on a replicated cluster, in about a minute
	@if scripts/get-etcd.sh; then \
	  $(DEMO); \
	else \
	  echo "Running embedded instead: one process and one replica."; \
	  $(DEMO) --set cluster.ledgers=0; \
	fi

test: .venv/.stoker-dev  ## All the tests but those on a real model; ARGS go to pytest
	@scripts/get-etcd.sh || echo "The tests that need etcd will be skipped."
	$(BIN)/pytest -n $$(nproc || echo auto) --maxprocesses 14 --dist worksteal $(ARGS)

lint: .venv/.stoker-dev  ## The linter, the formatter, the type checker and the import contract
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports --no-logo

test-real: .venv/.stoker-dev etcd  ## The adapters, a workflow and unchanged clients on real ENGINES
	@$(BIN)/pip install -q --disable-pip-version-check -e '.[real]'
	$(BIN)/python scripts/real_engine.py .tools $(ENGINES)
	STOKER_REAL=.tools STOKER_ENGINES="$(ENGINES)" $(BIN)/pytest tests/real $(ARGS)

etcd:
	@scripts/get-etcd.sh

# An old protoc on purpose: its output loads under every protobuf release since.
proto: .venv/.stoker-dev
	$(PYTHON) -m venv .tools/protoc && .tools/protoc/bin/pip install -q grpcio-tools==1.62.3 setuptools
	.tools/protoc/bin/python -m grpc_tools.protoc -Isrc --python_out=src --pyi_out=src \
	  src/stoker/ledger/wire/etcd.proto

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and "Stoker needs Python 3.11 or newer: make PYTHON=python3.11")'
	$(PYTHON) -m venv .venv

# Of the `bench` extra, the demo does not need the peers' routers.
.venv/.stoker: pyproject.toml $(wildcard src/stoker/*/*.c) | $(BIN)/pip
	@echo "Installing Stoker into .venv ..."
	@$(BIN)/pip install -q --disable-pip-version-check -e . matplotlib numpy
	@touch $@

.venv/.stoker-dev: pyproject.toml $(wildcard src/stoker/*/*.c) | $(BIN)/pip
	@echo "Installing Stoker and its development tools into .venv ..."
	@$(BIN)/pip install -q --disable-pip-version-check -e '.[bench,dev,otel]'
	@touch $@ .venv/.stoker

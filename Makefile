BUILD_DIRECTORY ?= build
CMAKE_OPTIONS ?=
PYTHON := /usr/bin/python3
CXX_FILES = $(shell find src lab tests benchmarks -name '*.cpp' -o -name '*.hpp')

.PHONY: build dependencies configure build-all test demo package lint format

build: configure
	cmake --build $(BUILD_DIRECTORY) --target pomona pomona-lab

dependencies:
	@tools/install-packages tools/packages.txt

configure: dependencies
	cmake -S . -B $(BUILD_DIRECTORY) -G Ninja --log-level=WARNING -DCMAKE_BUILD_TYPE=Release \
	  -DCMAKE_CXX_COMPILER_LAUNCHER=ccache $(CMAKE_OPTIONS)

build-all: configure
	cmake --build $(BUILD_DIRECTORY)

test: build-all
	ctest --test-dir $(BUILD_DIRECTORY) --output-on-failure --parallel $(shell nproc)
	POMONA_BIN_DIRECTORY=$(BUILD_DIRECTORY)/bin $(PYTHON) -m pytest -ra tests/system

demo: build
	$(BUILD_DIRECTORY)/bin/pomona-lab demo

package: build
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake
	rm -r $(BUILD_DIRECTORY)/packages/_CPack_Packages

lint: build-all
	clang-format-16 --dry-run --Werror $(CXX_FILES)
	run-clang-tidy-16 -quiet -p $(BUILD_DIRECTORY) -extra-arg=-Wno-unknown-warning-option '\.cpp$$'

format:
	clang-format-16 -i $(CXX_FILES)

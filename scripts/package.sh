#!/usr/bin/env bash
# Writes target/crossdock.tar.gz, a distribution that needs only a JDK 25, and prints its path.
set -euo pipefail
cd "$(dirname "$0")/.."

build_directory=$(bin/crossdock build)
staging_directory=target/package
distribution_directory=$staging_directory/crossdock
rm -rf "$staging_directory"
mkdir -p "$distribution_directory"
# The manual links to the files of the second line.
tar -cf - bin docs journal systemd CHANGELOG.md LICENSE README.md \
  examples {bench,parquet}/README.md {exchange,rpc}/src/main/java/io/crossdock/*/package-info.java |
  tar -xf - -C "$distribution_directory"

for jar in "$build_directory"/*/*.jar; do
  target=$distribution_directory/lib/${jar#"$build_directory"/}
  mkdir -p "${target%/*}"
  # A jar that several programs use is stored once, as hard links.
  for copy in "$distribution_directory"/lib/*/"${jar##*/}"; do
    if [[ ! -e $target ]] && cmp -s "$jar" "$copy"; then ln "$copy" "$target"; fi
  done
  [[ -e $target ]] || cp -L "$jar" "$target"
done

tar -czf target/crossdock.tar.gz -C "$staging_directory" crossdock
rm -rf "$staging_directory"
echo "$PWD/target/crossdock.tar.gz"

# shellcheck shell=bash
# Shared by the scripts, which source it. Sets `root` to the top of the checkout.

root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
cache_directory=${XDG_CACHE_HOME:-$HOME/.cache}/interlock

# Prints how many jobs can run at once, if each needs $1 cores and $2 MiB of memory.
get_job_count() {
  local by_cores=$(($(nproc) / $1)) by_memory
  by_memory=$(awk -v size="$2" '/^MemAvailable:/ { print int($2 / 1024 / size) }' /proc/meminfo)
  local count=$((by_cores < by_memory ? by_cores : by_memory))
  echo $((count > 1 ? count : 1))
}

# Installs the missing packages of the groups that the regular expression $1 matches.
install_packages() {
  local package group missing=() sudo=()
  while read -r package group; do
    if [[ $group =~ ^($1)$ ]] &&
      [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>&1) != installed ]]; then
      missing+=("$package")
    fi
  done <"$root/scripts/packages.txt"
  ((${#missing[@]} > 0)) || return 0
  echo "Installing ${missing[*]}" >&2
  ((EUID == 0)) || sudo=(sudo)
  "${sudo[@]}" apt-get update -qq
  "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get install -y -qq --no-install-recommends "${missing[@]}"
}

# Executes the running script again on the storage $1, with the arguments that follow.
execute_with_storage() {
  case ${1-} in
    image) exec "$0" "${@:2}" ;;
    rbd)
      install_packages ceph >&2
      exec /usr/bin/python3 "$root/tools/local_ceph.py" "$0" "${@:2}"
      ;;
  esac
  printf '%s: --storage must be image or rbd, not %q\n' "$0" "${1-}" >&2
  exit 2
}

# Makes new build directories use ccache, with results that do not depend on the checkout's path.
enable_compiler_cache() {
  export CCACHE_DIR=$cache_directory/ccache CCACHE_MAXSIZE=10G CCACHE_BASEDIR=$root \
    CCACHE_NOHASHDIR=1 CMAKE_CXX_COMPILER_LAUNCHER=ccache
}

# Configures the build directory $1, relative to the checkout, with the CMake options that follow.
configure_build() {
  cmake -S "$root" -B "$root/$1" -G Ninja --log-level=WARNING "${@:2}"
}

# The same for the sanitizers $2. Several files of a target are compiled as one, so their file-local
# names must differ.
configure_sanitizer_build() {
  configure_build "$1" -DINTERLOCK_SANITIZER="$2" -DCMAKE_BUILD_TYPE=Sanitize \
    -DCMAKE_CXX_FLAGS_SANITIZE='-O1 -g1' -DCMAKE_UNITY_BUILD=ON -DCMAKE_UNITY_BUILD_BATCH_SIZE=12 \
    "${@:3}"
}

# Builds the build directory $1, with the options of `cmake --build` that follow.
run_build() {
  cmake --build "$root/$1" --parallel "$(get_job_count 1 1024)" "${@:2}"
}

# Ends the cluster in $1 when standard input closes, as it does however the test ends. After $2
# seconds it ends the cluster anyway, which makes any call that hangs on a mount fail.
dir=$1

# The number of a process that has ended soon names a younger one, or a thread, of another test.
is_ours() {
    local age=$(($(date +%s) - $(date +%s -r "$2" || echo 0)))
    grep -qaF "$dir" "/proc/$1/cmdline" || [ "$(ps -o etimes= -q "$1")" -ge $((age - 2)) ]
}

reap() {
    for file in "$dir"/run/*.pid; do
        pid=$(cat "$file") && is_ours "$pid" "$file" && kill -KILL "$pid"
    done
    for mount in $(awk -v under="$dir/" 'index($5, under) == 1 { print $5 }' /proc/self/mountinfo); do
        umount --no-canonicalize --force --lazy "$mount"
    done
} 2>/dev/null

read -r -t "$2"
if [ $? -gt 128 ]; then
    echo "the test has run for $2 s: killing its cluster" >&2
    reap
    read -r
fi
reap
rm -rf --one-file-system "$dir" 2>/dev/null || { sleep 1 && rm -rf --one-file-system "$dir"; }

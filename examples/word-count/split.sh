# Usage: split.sh TEXT PART...
# Writes each word of TEXT on a line of one of the PARTs, which its first letter chooses.
set -eu
text=$1
shift

# A task must write all its outputs, even one that gets no word.
for part; do : > "$part"; done

tr -cs 'A-Za-z' '\n' < "$text" | tr 'A-Z' 'a-z' | awk -v parts="$*" '
    BEGIN { count = split(parts, part, " ") }
    NF { print > part[1 + index("abcdefghijklmnopqrstuvwxyz", substr($0, 1, 1)) % count] }'

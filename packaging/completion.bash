# Bash completion for Pomona's programs. It reads the output of --help, so it follows the installed program.
_pomona_complete() {
  local command=("$1") word help subcommands index=1
  while :; do
    help=$("${command[@]}" --help 2>/dev/null)
    subcommands=$(sed -n '/^Subcommands:/,$s/^  \([a-z][-a-z]*\) .*/\1/p' <<<"$help")
    while ((index < COMP_CWORD)); do
      word=${COMP_WORDS[index++]}
      if grep -qxF -- "$word" <<<"$subcommands"; then
        command+=("$word")
        continue 2
      fi
    done
    break
  done
  if [[ $2 == -* ]]; then
    mapfile -t COMPREPLY < <(compgen -W "$(grep -oE -- '--[a-z][-a-z]*' <<<"$help" | sort -u)" -- "$2")
  elif [[ $3 != --*-file ]]; then
    mapfile -t COMPREPLY < <(compgen -W "$subcommands" -- "$2")
  fi
}
complete -o default -F _pomona_complete pomona pomona-engine pomona-lab

complete -o default -C changewatch changewatch

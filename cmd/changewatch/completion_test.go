package main

import (
	"os"
	"os/exec"
	"testing"
)

func TestShellsAreOfferedCommandsAndFlags(t *testing.T) {
	// Each script loads the completion as the manual says, and asks what it registered about $LINE.
	for shell, script := range map[string]string{
		"bash": `source <(changewatch completion bash); [[ $(complete -p changewatch) =~ -C\ \'(.*)\' ]] && COMP_LINE=$LINE ${BASH_REMATCH[1]}`,
		"zsh":  `source <(changewatch completion zsh); COMP_LINE=$LINE ${_comps[changewatch]##*-C }`,
		"fish": `changewatch completion fish | source; complete -C $LINE`,
	} {
		t.Run(shell, func(t *testing.T) {
			if _, err := exec.LookPath(shell); err != nil {
				t.Skipf("%s is not installed", shell)
			}
			for line, want := range map[string]string{"changewatch tok": "tokens\n", "changewatch tokens create --li": "--lifetime\n"} {
				cmd := exec.CommandContext(t.Context(), shell, "-c", script)
				cmd.Dir = t.TempDir()
				cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + cmd.Dir, "LINE=" + line}
				if got, err := cmd.CombinedOutput(); err != nil || string(got) != want {
					t.Errorf("%q is completed with %q, %v", line, got, err)
				}
			}
		})
	}
}

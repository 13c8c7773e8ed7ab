package web_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	devtools "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"changewatch.dev/changewatch/internal/server/servertest"
)

// browser is a tab of headless Chromium. The test fails if the page throws, or breaks its content security policy.
type browser struct {
	t         *testing.T
	ctx       context.Context
	downloads string
}

func needChromium(t *testing.T) string {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	if testing.Short() {
		t.Skip("a browser is slow")
	}
	return path
}

func newBrowser(t *testing.T, address string) *browser {
	b := &browser{t: t, downloads: t.TempDir()}
	ctx, closeBrowser := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(needChromium(t)), chromedp.WindowSize(1440, 900), chromedp.WSURLReadTimeout(time.Minute),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	ctx, closeTab := chromedp.NewContext(ctx)
	b.ctx = ctx
	messages, heard := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(heard)
		for m, err := range messages {
			if err != nil {
				return
			}
			if m.IsException() || m.Source == "security" {
				t.Errorf("the console says: %s", m)
			}
		}
	}()
	t.Cleanup(func() { closeTab(); closeBrowser(); <-heard })
	_, err := chromedp.CallBrowser(ctx, devtools.SetDownloadBehavior,
		devtools.SetDownloadBehaviorParams{Behavior: devtools.SetDownloadBehaviorBehaviorAllow, DownloadPath: b.downloads})
	if err != nil {
		t.Fatal(err)
	}
	b.do(chromedp.Navigate(address))
	return b
}

func (b *browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

// eval returns "" while the page is between two loads.
func (b *browser) eval(expression string) string {
	value, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	return value
}

func (b *browser) await(condition string) {
	b.t.Helper()
	defer func() {
		if b.t.Failed() {
			b.t.Logf("the page at %s says:\n%s", b.eval("location.href"), b.eval("document.body.innerText"))
		}
	}()
	servertest.Await(b.t, condition, func() bool { return b.eval("!!("+condition+")") == "true" })
}

// see waits until the page shows each text. Any run of white space counts as one space.
func (b *browser) see(texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.await(fmt.Sprintf(`document.body.innerText.replace(/\s+/g, " ").includes(%q)`, text))
	}
}

func (b *browser) press(keys string) { b.t.Helper(); b.do(chromedp.KeyEvent(keys)) }

// choose works a link or a button from the keyboard.
func (b *browser) choose(text string) {
	b.t.Helper()
	b.await(fmt.Sprintf(`[...document.querySelectorAll("a[href], button")].some((e) => e.textContent.trim() === %q && (e.focus(), document.activeElement === e))`, text))
	b.press("\r")
}

// click makes the nth click of a series on an element, in one step inside the page. Between two calls the page may
// replace the element or scroll, so neither a node nor a position can be kept from one to the next.
func (b *browser) click(selector string, nth int) {
	b.t.Helper()
	b.await(fmt.Sprintf(`[document.querySelector(%q)].some((e) => e && (e.focus(), e.dispatchEvent(new MouseEvent("click", { bubbles: true, detail: %d })), true))`, selector, nth))
}

// saved waits for a download, and returns its path and contents.
func (b *browser) saved(name string) (path, text string) {
	path = filepath.Join(b.downloads, name)
	servertest.Await(b.t, name+" to be saved", func() bool {
		data, _ := os.ReadFile(path)
		text = string(data)
		return strings.HasSuffix(text, "\n")
	})
	return path, text
}

// search types a query. Unlike a keyboard, chromedp also types a key whose default action was prevented.
func (b *browser) search(query string) {
	b.t.Helper()
	b.press("/")
	b.await(`document.activeElement.id === "search" && !document.activeElement.select()`)
	b.press(query + "\r")
	b.await(`document.activeElement.tagName === "MAIN"`) // the new view has replaced the old
}

// filter types into the filter on an event's paths, in place of what is there.
func (b *browser) filter(text string) {
	b.t.Helper()
	b.await(`[...document.querySelectorAll("#paths input")].some((e) => (e.focus(), e.select(), true))`)
	b.press(text)
}

// marks waits until two routes stand side by side, with these hops marked as left and as joined.
func (b *browser) marks(left, joined string) {
	b.t.Helper()
	for class, hops := range map[string]string{"left": left, "joined": joined} {
		b.await(fmt.Sprintf(`[...document.querySelectorAll("td.%s code")].map((e) => e.textContent).join(" ") === %q`, class, hops))
	}
}

// onScreen waits until all of an element is in the window.
func (b *browser) onScreen(element string) {
	b.t.Helper()
	b.await(fmt.Sprintf(`[%s?.getBoundingClientRect()].every((r) => r && r.top >= 0 && r.bottom <= innerHeight)`, element))
}

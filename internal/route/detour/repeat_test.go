package detour_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	. "changewatch.dev/changewatch/internal/route/routetest"
)

func TestARouterThatAnswersAndThenRefusesIsNotTheOneBeforeIt(t *testing.T) {
	refused := route.Route{Hops: Route("abcc").Hops, Stop: route.Unreachable}
	book := learn(t, "abcdeZ.>abcxyeZ. abcdeY.>abcxyeY.")
	for _, old := range []string{"abcdfX.", "abcdfW."} {
		d, _ := detour.Traced(vpOf(refused), Route(old), refused, origins())
		book.Add(d)
	}
	if got := spell(book.Predict(path("abcdeV."))); got != "abcxyeV." {
		t.Errorf("a rerouted path is predicted to take %s", got)
	}
	if got, _ := book.Predict(path("abcdfU.")); !got.Equal(refused) {
		t.Errorf("a refused path is predicted to take %s", got.Route)
	}
}

func TestARouterThatAnswersSeveralTTLsKeepsThemInAPrediction(t *testing.T) {
	book := learn(t, "abcccdeZ.>abcccxyeZ. abcccdeY.>abcccxyeY.")
	if got := spell(book.Predict(path("abcccdeV."))); got != "abcccxyeV." {
		t.Errorf("the prediction is %s", got)
	}
}

func TestADarkRouteIsNotCompletedByAnotherWay(t *testing.T) {
	book := learn(t, "abcdeZ.>abcd! abcdeY.>abcd!")
	if got, ok := book.Complete(path("abcdeV."), Route("abc!")); spell(got, ok) != "abcd!" {
		t.Errorf("a route that lacks its last hop becomes %s", spell(got, ok))
	}
	if got, ok := book.Complete(path("abcdeV."), Route("abx!")); ok {
		t.Errorf("a route that went another way becomes %s", spell(got, ok))
	}
}

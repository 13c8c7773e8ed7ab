// Package lab holds what measures the product: scenarios, the simulated network, the scorer, and the runners.
// Nothing outside it may import it, except the command line.
package lab

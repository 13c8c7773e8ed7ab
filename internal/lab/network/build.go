package network

import "errors"

type routerID int32

const noRouter routerID = -1

func (n *Network) build() error { return errors.New("the network generator is not written yet") }

package catalog

// NetworksKey is the setting that holds the operator's ASes and their neighbours, as the request that set them.
const NetworksKey = "networks"

package api

// RouteContract describes one row of the route table.
type RouteContract struct {
	Method, Pattern                  string
	Parameters, RepeatableParameters []string
	ReadsBody, ChecksPreconditions   bool
}

// ListRouteContracts returns every route.
func ListRouteContracts() (contracts []RouteContract) {
	for _, route := range new(Server).listRoutes() {
		h := route.handle
		contracts = append(contracts, RouteContract{route.method, route.pattern, h.parameters, h.repeatableParameters, h.readsBody, h.checksPreconditions})
	}
	return contracts
}
